# After a depot's credential is renewed by the runbook, its leaves keep the alarm `upstream_refuses`, which says that it has been removed or revoked

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: docs/runbooks/credentials.md#renew-a-depots-credential: no restart is needed, and "it may be stale for a moment"; A2.

Expected: no alarm after a moment, as on f4a07a2b.
Got: a leaf with two upstreams moves to the other, and keeps the alarm (seen for two minutes, and two epochs). One with a single upstream is offline for over 15 s.

With --control the old certificate is not revoked.

## The cause

bc1fd72f. The upstream turns the leaf away with errShutOut (internal/protocol/leaf/refusal.go), though it has its new certificate.
The leaf keeps that refusal, and (by inference) never dials that depot again while the other serves it.

## The fix

A link that had been taken and is then refused is dialled again at once. Only a refusal of the new link, with the upstream's present certificate, raises the alarm.

## The test

`TestALeafStaysWithAnUpstreamThatIsRenewedAsItRuns` in `lab/leafsim`.
`lab/bugs/testdata/leaf-calls-its-renewed-upstream-removed` stages it on real nodes.
