# Two nodes could fold one cut to different snapshots, after an epoch had cut a chain of claims in two

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It could happen if a depot claimed and removed one field again and again while an epoch was made, and the later of those claims then lost or waited.

**Found by:** the merge's random stories, in one of 10,000.

## How it showed

One of 10,000 random stories of depots that compete for a field stopped with "two folds of one cut differ". The code from before that day's changes did the same. It was not seen on real nodes.

## The cause

A chain of claims writes over its own slots, and two Removals in one slot are joined. A node that had both before the epoch kept the names of both. One that got only the second, after the epoch, lacked the first's.
A fold keeps a Removal that has fallen or waits as it is, so the two snapshots differed in those names.

## The fix

A chain's Removal now names all that the one before it did (`editor.restateRemovals`), so joining the two adds nothing.

## What it cost

About ten bytes for each name that is repeated.

## The test

`TestAChainThatAnEpochCutsFoldsTheSameEverywhere` in `internal/crdt`. There is no other reproduction.
