# A linked leaf goes on honouring a token that its own upstream has revoked, while that upstream is out of touch with a majority

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes an ordinary fault. While its upstream lacks a majority, a linked leaf does not ask about revocations, so a token that the upstream has revoked and refuses still writes through the leaf into that very depot.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: L14, docs/leaves.md#what-differs-from-a-full-node: "A revocation reaches a linked leaf within seconds."
What a user does: a port's depot and its ship are cut off together. The operator revokes a leaked token at that depot, which refuses it at once.
Expected: the ship, whose link to that depot is up, refuses it within seconds. Got: the token still reads and writes there 25 s later, and
  its writes land at the very depot that revoked it. That lasts until the ship's next update, or until a majority is back.

Control: nothing is cut off.
Shown in 3 of 3 runs.

## The cause

internal/replica/leaf.go, leafing.checkTokens, returns unless InMajority, though the upstream's pulse has said that a token has gone.

## The fix

The leaf asks any upstream, current or not. That is safe, since an upstream calls a token revoked only if it has had the change that made it. The leaf also asks again after its next update, which may have been made before the revocation. That costs two more requests of about 150 bytes.

## The test

`TestALeafKeepsARevocationThatItsCutOffUpstreamMade` in `lab/leafsim`.
`lab/bugs/testdata/linked-leaf-honours-a-token-that-its-upstream-revoked` stages it on real nodes.
