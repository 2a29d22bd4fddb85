# A partial leaf forgets a conditional write that it has acknowledged, and answers 404 for it as fresh, after a partition

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. After a 2|3 partition with no node lost, a partial leaf answers 404, not stale, for a claim that it acknowledged and two depots hold, and grants it again.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

No node dies, and no disk is lost.

Promises: L3 and S1 by PL1 ("It always shows its own writes"), and PL6 (200: "Two depots have it on disk, and the leaf shows it").
docs/partial-leaves.md#when-something-fails excuses only changes that a dead upstream had sent to nobody but the leaf.

What a user does: two depots of five are cut off from the rest, with a ship. It books a berth with If-None-Match: *, gets 200,
books another in the same way, and patches that one. Its link then moves to the other side, where it has another upstream.

Expected: it goes on showing its booking, or says that it is stale.
Got: after about 35 s the untouched booking reads as 404 with stale false and nothing under quarantined, and the same key is granted
again. The patched one answers 503 repairing, and so does every scan of the ship's keys. That lasts as long as the partition.

## The cause

a forwarded write is the upstream's own, and is only in the leaf's told layer. internal/protocol/partial/feed.go, Feed.take,
calls extract.Source.Overrule after 20 s, which drops whatever the new upstream lacks. Nothing records at the leaf which of those
changes it has acknowledged (internal/replica/proxy/proxy.go, Forwarder.secure).

Seen in 3 runs of 3. With --control the ship is a leaf with every key, which keeps its booking.

## The fix

The leaf notes each such write on its disk, and takes no update from an upstream that lacks one. A home's grants had the same fault, and are noted too. [Journal 391](../391-a-partial-leafs-pledges.md) has the options and the cost.

## The test

`TestAPartialLeafKeepsItsClaimUntilItTurnsUpOrIsLost` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-forgets-its-acknowledged-claim-in-a-partition` stages it on real nodes.
