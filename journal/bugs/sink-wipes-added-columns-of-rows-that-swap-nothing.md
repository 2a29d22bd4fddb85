# The sink wiped the office's own columns in rows that swapped nothing

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a unique index and an added column on a sink's table. No document was affected.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

Four documents each took the next one's value, the last first, so no value was ever held twice. The sink logged nothing, and in two rows the added column was back at its default.

## The cause

[The fix for unique indexes](sink-stops-for-good-at-a-unique-index.md) tried the waiting documents a fixed number of times, and then deleted their rows to make way. The sink also deleted the row of a document that PostgreSQL refused for its data.

## The fix

The sink never deletes the row of a live document. It tries the waiting changes for as long as any gets in. For a swap it empties the rows' `doc` in place and then writes them, all or none.
It does not do that if a foreign key could carry an emptied value to other rows. A document that is refused for its data waits like any other.

## What it cost

A document that waits keeps its old row, which is out of date. `tideline_waiting` and the log say so. A trigger sees the empty document of a swap.
A swap waits if its rows cannot be emptied and its constraint is not `DEFERRABLE`. It may also wait beside a real duplicate that holds up eight or more documents in a chain.

## The test

`TestSinkKeepsTheRowOfEveryLiveDocument` in `e2e`.
