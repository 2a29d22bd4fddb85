# One short outage leaves a depot stale for good, on a link that is two thirds full

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A depot whose downlink is over half full of the swarm's writes.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

It fetched each epoch's whole difference, and so got again all that it had just had.

## The fix

It gets the rest of the epoch's changes, and folds ([journal 672](../672-the-remainder.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and `TestADepotWhoseLinkCarriesTheLoadCatchesUpAfterAnOutage` in package `replica`.
