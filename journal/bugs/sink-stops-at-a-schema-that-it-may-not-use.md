# A delete stops the sink, if another sink's table refers to it from a schema that it may not use

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took `ON DELETE CASCADE` from a sink's table in another schema, and a role with `SELECT` on that table but no `USAGE` on its schema.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

The delete should have waited. The sink stopped with a permission error.

## The cause

`findCascades` asked whether the role might read the table, and not whether it might use the schema. It came with [the guard for other schemas](sinks-delete-cascades-to-a-sink-in-another-schema.md), before which the delete took a live document's row. That was worse, so the guard stays.

## The fix

The sink no longer asks about its rights. It looks for rows that refer, and if the database will not answer, that is [a refusal like any other](trigger-with-its-own-error-code-stops-the-sink.md). The delete waits.

## What it cost

Nothing. A right to read only the columns that refer is now enough.

## The test

`TestSinksDeleteWaitsForATableThatItCannotSeeWhole` in `e2e`.
