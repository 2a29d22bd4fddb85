# In a healthy swarm, two or more in a hundred confirmed bookings are undone as `lost-claim`, though each claims a key of its own

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. With no fault and one clock, 2 to 10% of confirmed batches that each claim a key of their own, and increment a shared counter with the same ttl=24h, are undone as lost-claim, since a renewal stamped 1 ms ahead passes for a shorter ttl.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: C9, "A renewal that only puts the deadline off fells nothing" [docs/formats/rules-merge.md#claims]; C4, only rivals beat a claim; T2, a later ttl renews the deadline.

What a user does: twelve clients at three connected depots send batches that create a new hold with `if_absent`, and add 1 to a shared, final counter with
`"ttl": "24h"`. Every write asks for the same ttl, and all depots have one clock. Nothing fails.

Expected: every hold stands, and the counter has them all.
Got: about 2% of the holds are gone (10% with 24 faster clients), free to be granted again, and their increments with them.

With --control the increments have no ttl, and the counter keeps its first. Shown in 3 runs of 3.

## The cause

internal/crdt/deadline_write.go, editor.setExpiry, stamps a renewal a millisecond past the last that it has seen, while its deadline goes by the
clock. So after two renewals in one millisecond, an Expiry outranks another depot's whose deadline is later. Replay.shortens (deadline_shortening.go)
then fells that one's batch, for a life that is shorter by a millisecond or so.

## The fix

A renewal that asks for no less time than the last counts its `ttl` from the timestamp that ranks it (`editor.startOfRenewal`). So of equal renewals, the one that governs has the latest deadline. This is in what a writer records, and holds in every format.

## What failed on the way

To add a millisecond at every renewal would let the timestamp run away from the clock at over 1,000 renewals a second. It is now added only to another writer's timestamp.
To have the replay overlook a small shortening would have let the deadline list a part of the batch.

## What it cost

A renewal lasts up to 3 s too long, if the last was made by a clock that is that far ahead. `lab/model` allows just that.

## The test

`TestEqualRenewalsFellNoBatch`, in `internal/crdt`. `lab/bugs/testdata/equal-renewals-fell-bookings-that-have-no-rival` stages it on real nodes.
