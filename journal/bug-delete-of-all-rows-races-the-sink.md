# A sink's table that is emptied with `DELETE` while documents change does not get its rows back

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes somebody deleting all rows of a running sink's table in PostgreSQL by hand, and a document that changes before that commits. The table stays short until it is dropped or truncated. No document is affected.

**Found by:** a tester who attacked the fix for [a table that was emptied by hand](bug-emptied-sink-table-stays-short.md), on real nodes.

## How it showed

The office deleted 100 rows in a transaction, and the sink wrote one more before that committed. The table was left with 1 row of 101, and called itself complete.

## The cause

The sink fills its table again if it finds it empty. Unlike `TRUNCATE`, a `DELETE` does not hold up the sink's insert, so the table is never seen empty.

## The fix

None was built. A lock on the whole table for each page would close the gap, but it would stall the sink behind any open write of the office's, and keep cancelling the table's vacuum. A row that is watched as a witness can be written again in the same race.
[The page on the sink](../docs/changes.md) no longer suggests a `DELETE` while it runs.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/delete-of-all-rows-races-the-sink`, which is expected to fail.
