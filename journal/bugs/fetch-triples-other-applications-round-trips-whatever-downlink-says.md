# A fetch triples the round trips of a site's other applications, whatever `--downlink` says

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot that fetches a snapshot through a modem with a deep queue.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

Each link's window was of 2.5 round trips, and nothing added them up.

## The fix

Requests keep to `--downlink` ([journal 671](../671-outages-and-shared-links.md)), or to the rate that the node finds ([journal 872](../872-finding-the-rate.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and the tests of the governor in package `transport`.
