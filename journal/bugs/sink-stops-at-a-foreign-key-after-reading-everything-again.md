# After reading everything again, the sink stopped at a row that a foreign key held

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a lost cursor, and a foreign key that referred to the row of a deleted document. The table then stayed out of date, and no document was affected.

**Found by:** a developer, by reading, and then on a real node.

## How it showed

A bill referred to a booking that had been deleted. The sink read all documents again, and then failed on the last page at every try.

## The cause

The rows that a pass has not met are deleted in one statement. [Other deletes could wait](sink-stops-for-good-at-a-foreign-key.md) when they were refused, but these could not.

## The fix

If that statement is refused, each of its rows waits as a delete, and those that nothing holds go at once.

## What it cost

Nothing.

## The test

The last steps of `TestSinkOutlastsForeignKeysAndDeletesNobodyElsesRows`, in `e2e`.
