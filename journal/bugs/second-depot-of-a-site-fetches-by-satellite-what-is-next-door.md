# A site's second depot fetches by satellite what the first has

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Two depots on one local network, with `--uplink` set.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

`--uplink` paced what a node sent to any peer, so the one next door was the slowest source.

## The fix

Local peers are not paced ([journal 671](../671-outages-and-shared-links.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes.
