# A field that only one depot has written can show that depot's earlier value as a conflict

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a document that several depots have just created at once, and lasts until the reader has heard of every creation.

## How it showed

The check from outside met it once, on a busy machine. For 20 ms one node showed a client's latest value, and the one from two writes before as a conflict with it.

## The cause

A write that edits two creations of a document waits until both have arrived. So the write between those two, which removed the first value, waited at the reader. The last write went into another creation, and did not remove that value again, since its own depot's cache had dropped it as gone for good.

## The fix

A value is no conflict if its own writer's later value shows in its place, and a removal of it by that writer is only waiting.
Keeping such values in the cache would have worked too, but would make a busy document slower with every write.

A review played 3,000 random histories of such writes, and found none left with plain values. It found the same false conflict where the earlier value was an object, or the write that waits had made one. Those are fixed too. A reader still lists an earlier value that another depot has replaced, until that depot's write arrives.

## What it cost

Nothing.

## The test

`TestAWritersEarlierValueIsNoConflictWhileItsReplacementWaits` and `TestAWritersEarlierValueIsNoConflictWhileTheObjectThatReplacesItWaits` in `internal/crdt`.
