# With a foreign key on its table, the PostgreSQL sink stopped for good

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a foreign key that referred to a sink's table. The table then stayed out of date, and no document was affected.

**Found by:** a tester who tried to break the fix for unique indexes, on a real node.

## How it showed

One batch moved a booking to another ship and deleted the first ship. The sink logged a broken foreign key each second, for ever. It did the same when two bookings that another table referred to swapped cranes.

## The cause

[That fix](sink-stops-for-good-at-a-unique-index.md) put deletes first, and checked deferred constraints after each statement. A delete that was refused could not wait.
It also deleted the rows of documents that swap values. With `ON DELETE CASCADE`, that would have taken rows of other tables.

## The fix

Documents go first again, and deferrable constraints are checked after all of a page's changes. A delete that is refused waits like a document.
If any foreign key refers to the table, the row of a document that still exists is not deleted to make way.

## What it cost

On such a table, a swap under a unique constraint that is not `DEFERRABLE` cannot be made. Both rows stay as they were and the sink logs an error, while other changes go on. [A later fix](sink-wipes-added-columns-of-rows-that-swap-nothing.md) makes most such swaps.

## The test

`TestSinkOutlastsForeignKeysAndDeletesNobodyElsesRows`, in `e2e`.
