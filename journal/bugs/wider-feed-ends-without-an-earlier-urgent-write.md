# At a leaf, a change feed with both kinds of key lacks the leaf's own urgent writes for up to a pace

**Status:** open

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use, at a leaf with `--urgent`. A feed of the urgent prefix has them at once.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A write got 200, and a feed of a wider prefix ended with a later write and without that one.

## The cause

Only the node with the other keys serves such a feed, and it has the lane's writes only once they have come back from the upstream.

## What could be done

A feed over both nodes, with a cursor of each, was built and taken back, with its test `TestAWiderFeedHasUrgentKeysAsTheLaneDoes`. It [showed half of a depot's batch](feed-at-an-urgent-leaf-has-half-of-a-batch.md), [ended old cursors](upgrade-of-an-urgent-leaf-ends-its-feeds-cursors.md), and still missed a write between two pages.
Next to try: apply the lane's own changes to the other store as they are made, while both are on one epoch.

## The test

`lab/bugs/testdata/wider-feed-ends-without-an-earlier-urgent-write` stages it on real nodes.
