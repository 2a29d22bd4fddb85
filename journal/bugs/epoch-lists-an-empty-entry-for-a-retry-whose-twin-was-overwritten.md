# An epoch lists an empty `expired` entry for a retry that raced a deadline, if its twin had been written over

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** In format 10, it takes two depots that retry one entry, one of them into a document that the other has found expired. The entry has no values, so discard it.

**Found by:** history 2899 at `29bf8451`. The kind and rank are model-labelled.

## How it showed

A lease had no such entry before a fold, and `expired {}` after it.

## The cause

It came with [`0e20f152`](compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md). The copy has gone with its twin, so a read takes the retry's Touch to speak for nothing (`State.speaksForNothing`). But the fold's End spares that copy, and so all of its change.

## The fix

`0e20f152` was undone, which reopens [the bug that it had fixed](compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md).

## The test

`lab/sim/testdata/tales/fold-lists-the-touch-of-an-overwritten-twin.txt` fails with that commit.
