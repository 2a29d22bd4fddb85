# At a leaf, a change feed with both kinds of key lacks the leaf's own urgent writes for a whole pace

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use, at a leaf with `--urgent` and a long pace.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A write got 200, and a feed of a wider prefix did not have it until it had come back from the upstream. The documents admitted that.

## The cause

Only the node with the other keys served such a feed.

## The fix

The feed follows both nodes, and its cursor has one of each. [Journal 392](../392-a-lane-keeps-its-store.md) has the options and the cost.
The quarantine, a list of writes and the digest across both kinds still go by the pace, as their `Tideline-As-Of` says.

## The test

`TestAWiderFeedHasUrgentKeysAsTheLaneDoes` in `e2e`.
