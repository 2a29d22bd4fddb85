# A retry by filter leaves an increment in place of the text that was set over it, if a fast clock was mended in between

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a conditional batch that incremented a field under a fast clock, and another that set it to something other than a whole number under a right one, which both lost.

**Found by:** a model testing the fixes to retries on real nodes, in 16 of 400 random histories with wrong clocks. The kind and rank are model-labelled.

## How it showed

One client added 11 to `state`, and then set it to "sailed". After a retry by filter it read 11, and "sailed" was in no list.

## The cause

`State.wasOverwritten` and `State.wasRetriedOver` knew only values and removals. So timestamps ordered an increment and a value that takes none, though the set's Reset showed that it had seen the increment.

## The fix

From format 11, a lost increment has no time to go by if a lost claim's Reset, or the note on that claim's retry, had seen all of it.
It is still added wherever the field takes increments. Writes make no more bytes. A document with retried increments beside a retried value looks up the field's Resets for each of them.

## The test

`TestARetryInBulkGoesByTheIncrementsThatASetHadSeen`, in `internal/crdt`, retries the two in either order, with and without epochs.
`lab/bugs/testdata/retry-by-filter-puts-an-increment-over-a-later-value-after-a-clock-is-mended` stages it on real nodes.
