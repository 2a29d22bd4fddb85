# A delete stops the sink, if another sink's table refers to it from a schema that it may not use

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It takes `ON DELETE CASCADE` from a sink's table in another schema, and a role with `SELECT` on that table but no `USAGE` on its schema. Grant that.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

The delete should have waited. The sink stopped with a permission error.

## The cause

`findCascades` asks whether the role may read the table, and not whether it may use the schema. It came with [the guard for other schemas](bug-sinks-delete-cascades-to-a-sink-in-another-schema.md), before which the delete took a live document's row. That was worse, so the guard stays.

## The fix

None has been tried. The query could ask `has_schema_privilege` too.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/sink-stops-at-a-schema-that-it-may-not-use`, which is expected to fail.
