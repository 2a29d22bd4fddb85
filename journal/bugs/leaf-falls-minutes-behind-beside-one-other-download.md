# A leaf falls minutes behind beside one other download

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A leaf that shares a thin link with a long download.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

The other flow's queue lowered the rate that its window went by, which lowered the window, and so on.

## The fix

The window shrinks only when a probe shows that the queue is its own ([journal 671](../671-outages-and-shared-links.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and the tests of package `window`.
