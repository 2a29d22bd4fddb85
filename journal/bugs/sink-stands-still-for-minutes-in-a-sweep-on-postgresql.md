# A PostgreSQL sink that reads everything again after a purge stands still for minutes

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a 410, and tens of thousands of rows whose documents have gone.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

With 150,000 such rows, one statement ran for 238 s.

## The cause

Since 666befb9 the sweep inserted into `tideline_waiting` while it joined that table. The planner knew it to be empty, and scanned it for each row.

## The fix

The sweep uses `EXCEPT`, which sorts or hashes whatever the planner believes.

## The test

`lab/bugs/testdata/sink-stands-still-for-minutes-in-a-sweep-on-postgresql` stages it on real nodes.
