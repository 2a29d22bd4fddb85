# The epoch that moves a swarm to format 10 can take an empty `expired` entry off the list

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a document that has expired, and that no epoch has ended yet, at the move to format 10. The entry has no values: only a deadline that was replaced, or the acceptance of one.

**Found by:** histories 2166, 3602, 7186 and 8834 at `29bf8451`. The kind and rank are model-labelled.

## How it showed

A lease had an entry `expired {}` before the converting fold, and not after it. Its writer's value had been written over.

## The cause

[Format 10 lists no such entry](compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md), and format 9 does (`State.speaksForNothing`). The same entries are read by each rule on either side of that fold. So it came with `0e20f152`.

## The fix

`0e20f152` was undone, which reopens [the bug that it had fixed](compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md).

## The test

Those four histories, which CI plays. The reproduction compared the two rules, which are now one, and has gone.
