# With a unique index on its table, the sink stopped for good when a value passed from one document to another

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a constraint that somebody had added to a sink's table. The table then stayed out of date, and no document was affected.

**Found by:** a tester of the clients and connectors, on a real node, with SQLite and PostgreSQL.

## How it showed

One batch deleted a booking and gave its crane to another ship. The documents never had a crane twice, but the sink logged "the table is falling behind" each second, across restarts, and no later document arrived.

## The cause

The sink wrote a page's documents before its deletes, and took a broken constraint for a failure that would pass.

## The fix

To delete first would not do for two documents that swap values, or for a handover that two pages split. So a document that breaks a constraint waits in a table of its own, in the same transaction as the cursor.
At the end of the feed each is tried again. Any that really break the constraint go on waiting, are logged, and are tried after each later change.

## What it cost

One more table, `tideline_waiting`, and a few more statements for each page. The first version [stopped at a foreign key](sink-stops-for-good-at-a-foreign-key.md). It also deleted rows to make way, which [wiped columns that had been added](sink-wipes-added-columns-of-rows-that-swap-nothing.md).

## The test

`TestSinkOutlastsAUniqueIndex`, in `e2e`.
