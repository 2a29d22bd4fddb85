# Increments are listed as `expired` though the batch that set the deadline had seen them, if two batches before it lose

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes three batches with claims at one depot within an epoch, each of which gives one counter's document a `ttl`, and the first two losing. Nothing is lost: discard the entry.

**Found by:** a model that bounded [the fix for one such loser](batch-that-outlasts-a-lost-renewal-lists-seen-increments-as-expired.md). The kind and rank are model-labelled.

## The cause

Only a writer's first two undecided transactions say that the increments are due. Later ones leave it to those.

## What was tried

With every transaction saying so, this passes, and [each batch costs more than the last](batch-that-renews-a-document-with-counters-gets-slower-each-time.md), in plain use. That is worse.
A fix needs the cache of a busy document to leave out a `Due` that a later one with a later deadline repeats. That has not been built.

## The test

`lab/bugs/testdata/third-batch-lists-seen-increments-as-expired-if-the-two-before-it-lose` is expected to fail.
