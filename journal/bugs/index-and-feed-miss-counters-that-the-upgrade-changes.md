# The epoch that converts to format 10 changes a counter, but the change feed never says so, and an indexed query no longer finds it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a set of 20.0 that once raced an increment, and the upgrade.
Promise: the feed gives every document that has changed (docs/changes.md#what-you-can-rely-on); an index changes no answer (docs/queries.md#indexes).

On f4a07a2b (or 450e2491, with --from-8) a stock shows 20.0, with an increment of 5 as a conflict. The converting epoch makes it 25, as upgrades.md says.
Expected: the feed gives it, and a query for n = 25 finds it.
Got: the feed is empty, with no error, and the query finds nothing, even after another epoch, except at a depot that has restarted.

With --control the set is of 20.

## The cause

802ee67f. Format 10 reads the same entries differently (crdt/counter_base.go). No change touches the key, and (by inference)
nothing tells the feed and the indexes that the converting fold has changed what it shows.

## The fix

An epoch that changes the format resets the watchers, as one that was fetched does (`Replica.afterNewEpoch`). The feed and the indexes then check their rows.

## What it cost

One check of each index and of the feed, and one `reset` for each watch, at the upgrade.

## The test

It has no test but its reproduction. `lab/bugs/testdata/index-and-feed-miss-counters-that-the-upgrade-changes` stages it on real nodes.
