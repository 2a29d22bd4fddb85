# Two changes that an office's trigger refuses get past it, once both wait

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a trigger on the sink's table that judges a row by its old `doc`, and two refused changes. The table then followed the swarm in spite of the trigger, and nothing was logged.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

A trigger refused to let two rows go. Once both changes waited, the sink made them.

## The cause

To make a swap, `writeTogether` emptied the rows that waited and then wrote them all. The trigger then saw `{}` as the old document. It came with [the fix for a trigger's refusal](trigger-that-refuses-a-row-stops-the-sink.md), before which the sink stopped for good. That was judged the worse of the two, so the fix stays.

## The fix

A change takes part in a swap only if the triggers accept it on its row as that really is. One that a trigger has refused is left out.

That alone was not enough, since a unique index refuses a change before an `AFTER` trigger is asked. So on a table with triggers each change is first rehearsed, on its own untouched row, with the others' rows empty. The rehearsal is undone.

It would have been simpler never to empty a row of a table with triggers. But then a trigger that only keeps a history would have held up every swap for good.

## What it cost

On a table with triggers, a swap takes about ten more statements for each waiting change. It waits if a trigger is what keeps the values unique, or if a foreign key refers to a field of one of its rows.
A trigger still sees the empty document of a swap that it has accepted, and sees it in the swap's other rows while it judges one.

## The test

`TestNoChangeGetsPastATriggerByWayOfASwap` in `e2e`, for both databases.
