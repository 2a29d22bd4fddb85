# Behind a tunnel that drops packets of over 576 bytes, a depot stays offline for good: it never tries segments of 536

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination. Behind a tunnel that drops packets of over 576 bytes, the TLS handshake itself stalls, so the documented step to 536-byte segments is never taken and the depot is offline for good.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: V11 (docs/networks.md#tunnels-and-fail-over: the node that dials "uses TCP segments of 1,200 bytes, or 536 if those
fail too. Each step takes about five seconds").

What a user does: a depot's link moves to a tunnel that silently drops packets of over 576 bytes, the size that 536 is meant for.

Expected: the depot has the next large write after two steps, in about 10 s.
Got: it logs the step to 1,200, never takes the second, and is offline from then on.

## The cause

internal/daemon/transport/blackhole.go, watchStalls and narrowSegments, watch only sockets that have become links. The
TLS handshake has packets of over 576 bytes, so on this path no new connection gets that far, and a handshake that times out
(handshake.go, Transport.dial) narrows nothing.

Seen in 3 runs of 3. With --control the tunnel carries 800 bytes, which also needs both steps.

## The fix

A dial whose handshake has had no byte for 2 s begins a second, in segments of 536. If that is answered, and the first stays silent for 2 s more, new connections use 536.
A timeout alone would not do as the sign: a paused peer looks the same, and would cost every new link 7% in headers for half an hour.

The cost is half a handshake for each one that stalls.

## The test

`TestDialsRecoverFromAPathThatDropsTheHandshake` and `TestAPeerThatAnswersNoHandshakeLeavesSegmentsLarge`, in `internal/daemon/transport`.
`lab/bugs/testdata/link-never-recovers-behind-a-576-byte-tunnel` stages it on real nodes.
