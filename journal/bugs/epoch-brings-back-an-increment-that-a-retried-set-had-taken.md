# A compaction brings back an increment that a retried set had taken

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It has shown in one simulated history. It took creations of one key that merged, a depot that removed a counter in one and retried a set of it in another, and the replacement of that copy. Nothing is lost; set or remove the field again.

**Found by:** history 996 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A document had no `n0` before a fold, and `"n0":65536` after it, with another version.

## The cause

By reading the entries on both sides of the fold: the counter's latest set was the removal, which had not seen the increment. Its writer's later Reset, that of the retry, spoke for it though it was no longer live (`State.seenBySet`). The fold dropped that Reset (`folder.standingCounter`), and the increment counted again.
We do not know whether format 9 does the same.

## What is left to try

No fix has been tried. Only a live Reset could speak for an earlier set, or the fold could keep such a one as a Taken.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
