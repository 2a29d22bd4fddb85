# `tideline import` fails at a leaf with `--urgent`, if the file has both kinds of key

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The import stopped with 400 at its first batch that had both.

## The cause

The command makes the batches itself, and knew only of zones.

## The fix

It reads the urgent prefixes from the node's status, and ends a batch where they begin or end. That costs one request.

## The test

`TestAWiderFeedHasUrgentKeysAsTheLaneDoes` in `e2e`.
