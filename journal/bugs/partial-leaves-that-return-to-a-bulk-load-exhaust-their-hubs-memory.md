# Partial leaves that return to a bulk load exhaust their hub's memory

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A hub whose partial leaves read a prefix under which one depot has loaded much since the last epoch.

**Found by:** a model testing leaves on real nodes. The kind and rank are model-labelled.

## The cause

All of one writer's rows went as one part, which each end held several times over, and the hub for each leaf.

## The fix

They go in short pieces by key ([journal 883](../883-bulk-loads-and-leaves.md)). A leaf on 0.4.0 is still sent one part.

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and `TestABulkLoadCrossesOnceInShortParts` in `internal/storage/extract`.
