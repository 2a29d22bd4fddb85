# A sink's table that is emptied with `DELETE` while documents change does not get its rows back

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes somebody deleting all rows of a running sink's table in PostgreSQL by hand, and a document that changes before that commits. The table stays short until it is dropped or truncated. No document is affected.

**Found by:** a tester who attacked the fix for [a table that was emptied by hand](emptied-sink-table-stays-short.md), on real nodes.

## How it showed

The office deleted 100 rows in a transaction, and the sink wrote one more before that committed. The table was left with 1 row of 101, and called itself complete.

## The cause

The sink fills its table again if it finds it empty. Unlike `TRUNCATE`, a `DELETE` does not hold up the sink's insert, so the table is never seen empty.

## The fix

The sink keeps the number of rows that it has left in the table, in the transaction that writes them, and reads everything again if it counts fewer. That covers any delete by hand, of all rows or some, whether the sink was running or not.

Two cheaper ideas failed on paper. A lock on the whole table for each page would stall the sink behind any open write of the office's, and keep cancelling the table's vacuum.
A row that is locked and watched as a witness must be replaced whenever its document is deleted, and the new one may be younger than a `DELETE` that is under way.

## What it cost

Two counts by primary key for each page, and a count of the table at no more than 20,000 rows a second. `tideline_sinks` gains a column. A table that is rightly empty is no longer read again at each start.

## The test

`TestSinkFillsATableThatWasEmptiedWhileItWrote` in `e2e`.
