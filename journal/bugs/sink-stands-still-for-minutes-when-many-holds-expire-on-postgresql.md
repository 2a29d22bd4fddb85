# A PostgreSQL sink stands still for minutes when many documents expire together

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes tens of thousands of documents that expire within 45 s.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

After 50,000 passes had expired, two bookings took 281 s to reach the table.

## The cause

Since 7f097814 `takeWaiting` joined `tideline_waiting` to itself. The planner's figures were from when that was nearly empty, so it chose a nested loop.

## The fix

No statement joins that table: `EXCEPT` sorts or hashes whatever the planner believes. Changes are also put aside a page at a time, where each had its own savepoint.

## The test

`lab/bugs/testdata/sink-stands-still-for-minutes-when-many-holds-expire-on-postgresql` stages it on real nodes.
