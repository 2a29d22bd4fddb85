# A sink's table that was emptied by hand never got its rows back

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a `TRUNCATE` or a `DELETE` of all rows, or a table that was dropped and made again before the sink next looked.

**Found by:** a tester's lead.

## How it showed

The sink went on from its cursor and reported no error. The table had only the documents that changed afterwards.

## The cause

The sink started afresh only if it found no table.

## The fix

It reads everything again if the table is empty, unless it knows that it left it so. It looks before each round, and again in each page's transaction. It still does not notice a change to only some rows, which would take reading them all.

## What it cost

Up to two more queries for each page, and one for each round. A sink whose table is rightly empty reads its prefix again when it starts.

## The test

`TestSinkFillsATableThatWasEmptiedByHand` and `TestARunningSinkReadsAgainOnlyIfSomebodyElseEmptiedItsTable` in `e2e`.
