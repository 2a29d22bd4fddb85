# Every manifest keeps every past cut, so it grows without bound

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Every swarm has it. With 600 busy depots and hourly epochs it is 16 MB a year, in memory, in each snapshot and in each backup.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

A lone depot's manifest goes on growing with each epoch, though it holds one counter throughout.

## The cause

Sets and deletes of a counter need the past cuts, to merge exactly after any absence. [No exact way to thin them was found](../244-keeping-every-cut.md).

## The fix

In format 11 old cuts are [sealed into documents](../880-sealing-old-cuts.md), which no fold rewrites. The disk and a backup still hold them all.

## The test

`TestAManifestDoesNotGrowWithThePastCuts` in `internal/storage/snapshot`.
