# A compaction listed increments that a removal had taken, in a document that a claim had taken over

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a counter that was removed in a batch which seemed to lose and then stood, and removed again meanwhile. Its document then had to expire by a contested and unsure deadline, and be taken over. The next epoch added an `expired` entry.

**Found by:** the simulator, in history 5000164 with deadlines, at `6b3581bf`.

## How it showed

The quarantine gained `expired {"n0":4}` in an epoch, though a fold must change nothing that a reader sees.

## The cause

A reader lists no increment that any set or removal had seen. A fold that cannot yet end an expired document keeps only the Resets that nothing has replaced, as for one that stands. The later removal had replaced the earlier without having seen its increments.

## The fix

If a claim has taken the document over, the fold keeps what a replaced Reset saw, as a Taken (`folder.standingCounter`).

It does not do so for a document that a plain write has cleared away. That may stand again, and a Taken would then change its counter. No test has shown the fault there.

## What it cost

One entry for each such Reset, until the document is ended.

## The test

`TestAFoldListsNoIncrementThatAReplacedRemovalTook` in `internal/crdt`.
