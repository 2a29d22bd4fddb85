# Two changes that an office's trigger refuses get past it, once both wait

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a trigger on the sink's PostgreSQL table that judges a row by its old `doc`, and two refused changes. The table then follows the swarm in spite of the trigger, and nothing is logged.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

A trigger refused to let two rows go. Once both changes waited, the sink made them.

## The cause

To make a swap, `writeTogether` empties the rows that wait and then writes them all. The trigger then sees `{}` as the old document. It came with [the fix for a trigger's refusal](bug-trigger-that-refuses-a-row-stops-the-sink.md), before which the sink stopped for good. That was judged the worse of the two, so the fix stays.

## The fix

None has been tried. Rows could be emptied only for changes that a unique index has refused.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/two-refused-deletes-get-past-the-offices-trigger`, which is expected to fail.
