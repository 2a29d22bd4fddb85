# A retry by filter counts increments that a lost batch had removed, if that batch then started the counter afresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took one lost batch that removed a number and then incremented that field. A retry by id was wrong too.

**Found by:** a model testing the fixes to retries on real nodes, in 2 of 1,200 random histories. The kind and rank are model-labelled.

## How it showed

One batch added 5. The next removed the object and added 8. After their retries, in either order, the counter read 13. It is the same at f4a07a2b.
The first need not lose: a counter of 100 read 108 after the retry of the second alone.

## The cause

An entry kept a removal only where its writer had put nothing in the field. That is right for a value, which replaces what is there, but an increment does not. So the entry listed 8 as an amount to add.

## The fix

From format 11, a removal under the same transaction's increments is listed and retried as a set to zero (`State.mergeCells`), as a zone's late grants already were. The entry shows 8, and no longer names it among its `increments`.
Like any lost set, it takes what the removal had seen and keeps the other increments.

The retry could have written the removal itself. But copies of a removal are not twins, so a second depot's retry would have beaten a client's set after the first. The price of the zero is that it is listed as a conflict if a racing set or removal beats it.

It costs such a retry a Value and a Reset, and a listing one look through each such field. Writes and folds do no more work.

## The test

In `internal/crdt`, `TestARetryRepeatsTheRemovalBeforeAnIncrement` retries in either order, with and without epochs, and `TestACounterThatIsStartedAfreshKeepsWhatItHadNotSeen` by id at two depots.
The model has the rule (`edit.noteRestartedCounters`), and the tale `a-lost-batch-starts-a-counter-afresh` passed in 8,000 variations.
`lab/bugs/testdata/retry-by-filter-counts-increments-that-a-lost-batch-had-removed-before-it-added` stages it on real nodes.
