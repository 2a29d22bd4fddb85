# At a leaf, a change feed with both kinds of key lacks the leaf's own urgent writes for up to a pace

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use, at a leaf with `--urgent`. A feed of the urgent prefix has them at once.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A write got 200, and a feed of a wider prefix ended with a later write and without that one.

## The cause

Only the node with the other keys serves such a feed, and it has the lane's writes only once they have come back from the upstream.

## What was tried

A feed over both nodes, with a cursor of each, was built and taken back, with its test `TestAWiderFeedHasUrgentKeysAsTheLaneDoes`. It [showed half of a depot's batch](feed-at-an-urgent-leaf-has-half-of-a-batch.md), [ended old cursors](upgrade-of-an-urgent-leaf-ends-its-feeds-cursors.md), and still missed a write between two pages.
To apply the lane's changes to the other store as they are made was rejected on paper. The lane is often an epoch ahead, and its edit may rest on a depot's batch of which the leaf has only the urgent half. No copy then has both the edit and whole batches.

## The fix

The feed stays that of one view, and says `"more": false` only once that view has the leaf's urgent writes under its prefix. It asks for an update at once, unless the budget holds that back, and waits 5 s.
If they have not come, it gives its other changes with `"more": true`, and then 503, so that no client spins.

A backup now waits for the same record, which also has the claims that a depot made for the lane.

## What it cost

- At sea, after an urgent write, a wider feed ends in 503 until the link is back. Its other changes still come. After a restart, a write under one urgent prefix counts for all.
- While such a feed is followed, each urgent write can bring one update ahead of the pace, within the budget.
- A client that writes both kinds of key during every request keeps `more` true.
- Each urgent write copies the lane's clock. That was not measured.

## The test

`TestAWiderFeedEndsOnlyWithTheLeafsUrgentWrites` in `e2e`.
`lab/bugs/testdata/wider-feed-ends-without-an-earlier-urgent-write` stages it on real nodes.
