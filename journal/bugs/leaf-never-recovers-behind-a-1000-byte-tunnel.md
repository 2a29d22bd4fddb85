# Behind a tunnel that drops packets of over 1,000 bytes, a leaf never catches up: it never tries segments of 536

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a rare fault.
Promise: V11 (docs/networks.md#tunnels-and-fail-over: the node that dials "uses TCP segments of 1,200 bytes, or 536 if those fail too").

Expected: the leaf has the next large write after two steps, in about 30 s.
Got: it takes the step to 1,200, and from then on links, stalls and goes offline every 14 s.

With --control the tunnel is narrower still, 576 bytes.

## The cause

6a1b0650 is incomplete: it helps only where the handshake is dropped. narrowSegments (internal/daemon/transport/blackhole.go) takes the
second step only if the stall was seen within stallsAtOnce of the link's start, and a leaf sees none before leafStallQuiet, 10 s.

## The test

`lab/bugs/testdata/leaf-never-recovers-behind-a-1000-byte-tunnel` stages it on real nodes.
