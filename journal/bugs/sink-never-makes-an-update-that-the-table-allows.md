# A sink's row stays out of date for good, though the database allows the change

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: SK1, the table is kept equal to the prefix, and SK3, only a change that the database refuses waits
[docs/changes.md#a-table-in-sql; docs/formats/rules-tools.md#constraints-and-triggers].

What a user does: adds one ordinary rule to the sink's table, which every row keeps at every moment.
  check    a column `invoice`, with CHECK (status is not 'paid' OR invoice IS NOT NULL). The row has its invoice.
  insert   a BEFORE INSERT trigger: a new booking must be 'requested'. The row is not new.
  replace  (SQLite) an AFTER UPDATE trigger that keeps a side table with INSERT OR REPLACE.
Then the booking is patched to 'paid'.

Expected: the row says 'paid'. A plain UPDATE of its doc is accepted, as the script shows at the end.
Got: the row says 'requested' after every later run, with exit 0, and the change lies in tideline_waiting.

With --control there is no rule.

## The cause

internal/cli/sink/sql.go, writeRows sends every change as INSERT ... ON CONFLICT DO UPDATE. Both databases first
judge the row that would be inserted, with the defaults of the user's columns, by CHECK and by BEFORE INSERT triggers. In SQLite
the upsert also overrides a trigger's OR REPLACE with ABORT. A row that exists needs an UPDATE.

## The fix

Rows that exist get an `UPDATE`, and the rest an `INSERT`. Each page's documents are so sent to the database twice. A first fill of 200,000 rows took 1.6 to 1.8 times as long, in one run on busy cores.

## The test

`TestSinkUpdatesARowThatItCouldNotInsert`, in `e2e`, for both databases.
`lab/bugs/testdata/sink-never-makes-an-update-that-the-table-allows` stages it on real nodes.
