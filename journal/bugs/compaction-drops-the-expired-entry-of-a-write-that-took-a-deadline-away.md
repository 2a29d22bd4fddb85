# A compaction drops the `expired` entry of a write that only changed the deadline, though the document stays expired

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that restarts while it is cut off, and creates with a `ttl` a key that others create too. The entry that goes has no values, only its `ttl`.

**Found by:** a model that checked a record of load on real nodes. The kind and rank are model-labelled.

## How it showed

A write with `ttl: never` was listed as `expired`. After an epoch that entry had gone, and the document's others were still not final. `f4a07a2b` does the same.

## The cause

The deadline was contested, so reads listed all that the document held. That included an Expiry which a later one had replaced, and whose writer's values had all been written over.
The restarted depot's deadline was by an unchecked clock, so the fold left the document for later, and dropped that Expiry as it does in any live document. A Touch that had only accepted a deadline went the same way.

## What failed

`0e20f152` had reads in format 10 list no deadline or acceptance of a writer who had no value left. That passed the reproduction, and caused three bugs of the same weight: [at the move to format 10](move-to-format-10-drops-an-empty-expired-entry.md), [after two retries](epoch-lists-an-empty-entry-for-a-retry-whose-twin-was-overwritten.md) and [in an entry's ttl](compaction-gives-an-empty-expired-entry-a-ttl.md). So it was undone.
The fold could instead keep those entries once the deadline has passed. But an epoch's time can be well behind a reader's, and the entry would still have gone in between.

## The test

`lab/bugs/testdata/compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away`, on real nodes, is expected to fail.
