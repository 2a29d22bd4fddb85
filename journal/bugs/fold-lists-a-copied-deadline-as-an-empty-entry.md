# A compaction can add an empty entry to the quarantine of a document that has expired

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two depots that create one key apart, with a time to live, a later write that clears them both, and an epoch while a deadline from an unchecked clock is still held open. The quarantine gains an `expired` entry with no values. Nothing is lost, and no document changes.

**Found by:** the simulator, in history 3099.

## How it showed

A hold's quarantine had one more entry after an epoch than before it, `expired {}`, though a fold must change nothing that a reader sees.

## The cause

A fold leaves a cleared creation for later if a deadline is unsure. That creation may go by a deadline which lies in another, and which the fold is about to drop, so it is given a copy (`State.leaveTheCleared`).
If its deadline is contested, all that it holds is listed, by writer. The copy bears the name of the writer who set the deadline, who wrote nothing else there, and so makes an entry of its own.

Epitaphs have no part in it. The build before them folds the same entries to the same list.

## The fix

A fold in format 9 marks its copy (`State.inheritedBy`), and a deadline never quarantines a marked one. Both places that copy a deadline now go through that function.
A copy that takes the place of an Expiry which its writer really set there stays unmarked, since that one was listed before the fold.

The mark changes what folds write, so an epoch in format 8 can still gain the empty entry. Discard it.

## What it cost

One byte in a copy that had no flags.

## The test

`TestAFoldListsNoCopyOfADeadline` in `internal/crdt`.
