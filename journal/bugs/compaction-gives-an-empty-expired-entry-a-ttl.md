# A compaction gives a `ttl` to an empty `expired` entry that had none

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a short outage in which two sides create one key, and one shortens its life. The entry has no values, nothing is lost, and all nodes agree.

**Found by:** a model testing deadlines on real nodes. It passes at `f4a07a2b`. The kind and rank are model-labelled.

## How it showed

Promise: E22, a compaction by itself changes no quarantine entry.

One depot created a key for good, and a second put the same value with a `ttl` of 3 s. A third, cut off, created it with 8 s. Once it had expired, the second's entry was `{}` with no `ttl`. After an epoch it had one of 3 s.

## The cause

By reading: `State.speaksForNothing` leaves the replaced Expiry out of the listing, while the put's Touch still opens the entry. The fold's End spares that whole change, so the Expiry is then listed too.

## The fix

`0e20f152` was undone, which reopens [the bug that it had fixed](compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md).

## The test

`lab/bugs/testdata/compaction-gives-an-empty-expired-entry-a-ttl` stages it on real nodes.
