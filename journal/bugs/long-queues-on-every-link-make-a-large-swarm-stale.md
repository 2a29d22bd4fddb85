# Queues of several seconds on every link make a large swarm stale, though all are in touch

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a large swarm in which frames wait for over 3 s on every link at once. Its depots serve meanwhile, marked stale.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

With 120 simulated nodes and 6 s on every link, all lost their majority. That breaks F5.

## The cause

Heartbeats wait behind other frames, so word of a majority [is too old by the time that it arrives](../295-signatures-by-slow-links.md). No fix has been tried for that.

## The test

`lab/bugs/testdata/long-queues-on-every-link-make-a-large-swarm-stale`, which is expected to fail.
