# A backlog never crosses a link that keeps failing for over a minute

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A depot whose backlog needs longer than its link ever lasts.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

Both ends dropped an unfinished run after a minute, and nothing of a run shows until it is whole.

## The fix

Both ends keep it ([journal 671](../671-outages-and-shared-links.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and `TestABacklogCrossesInSpellsWithLongOutagesBetween` in package `replica`.
