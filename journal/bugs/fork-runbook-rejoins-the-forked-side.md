# The fork runbook leaves the forked side's depots `joining`, if it has several

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A fork whose losing side had two depots or more, and the later epoch. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

The last step was run at one forked depot and then at the other. Both then answered 503 `joining` until the tester gave up.

## The cause

An empty disk fetches the newest epoch that any neighbour has. The first depot to be emptied fetched the forked side's epoch from the second.

## The fix

The runbook now stops all of that side's depots, and moves their folders aside, before any is started.

## What it cost

Those depots are all down at once for a moment. Their clients were sent elsewhere in the first step.

## The test

`TestTheForkRunbookStopsTheWholeSideFirst` in `e2e` checks the page's words, and `lab/bugs/testdata/fork-runbook-rejoins-the-forked-side` (at `ad775b05`) takes the steps on five real nodes.
