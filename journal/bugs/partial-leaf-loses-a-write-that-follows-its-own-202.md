# At a partial leaf, a delete that follows the same client's acknowledged claim (202) gets 200 and is silently lost, so the hold stays for good

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (a thin link with an update on it, so that the claim gets 202. A spent budget or a short ?wait= does too).
Promise: B1, D2, S7 and S9: a node's writes take effect in the order that it made them, and what a client has deleted does not show again at its node.
One client, at one leaf, one request at a time: PUT hold with If-None-Match (202), DELETE hold (200). DELETE slot with If-Match (202), PUT slot (200).
Expected: no hold, and the slot as it was put. Or the second writes wait, or get 503.
Got: the hold exists on every node, the leaf too, and the delete is in no list. The slot is gone; the put is listed as `deleted` with only its changed fields.

--control waits until each claim shows. --urgent does the same under a full leaf's urgent prefix.

## The cause

replica/proxy makes a claim wait for the leaf's earlier plain writes to its keys, but nothing makes a plain write wait for an earlier claim
that has been pledged and does not show yet (daemon/node/partial.go, forward). It is made on the view before the claim, and so races it.

## The fix

A write at a partial leaf follows the forwarded writes to its keys that the leaf has acknowledged. Their keys are saved with their pledges, and the store takes no write to one until the change has come. An HTTP write waits 5 s for that.

It costs availability: a leaf whose link fails between a 202 and the update refuses writes to those keys until it is back. A depot's write pays one atomic load, which was not timed.

## The test

`TestAPlainWriteFollowsThePartialLeafsOwnClaim` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-loses-a-write-that-follows-its-own-202` stages it on real nodes.
