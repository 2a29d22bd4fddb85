# Earlier builds with protocol 8 could not be upgraded one at a time, and were not refused either

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A swarm on an unreleased build with protocol 8. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

A depot of `8010449` did not start on `6b3581b`. Given an empty folder, it linked with the old nodes, and both ends closed the link over and over. Its alarm advised refounding.

## The cause

The protocol and the format were raised at the start of a run of changes. Frames, files and the fold then went on changing under those numbers.

## The fix

Both are raised again, to protocol 9 and format 8, so every earlier build is refused by its version, and the runbook sends it to the export.

## What it cost

A swarm of `6b3581b` must move by an export and an import too. The fold has changed since then in any case.

## The test

`TestTheUpgradeRunbookNamesTheLastBuildsThatAreRefused` in `e2e` ties the page to the numbers, and the golden files pin the frames and folds under them. `lab/bugs/testdata/earlier-builds-of-protocol-8-neither-upgrade-nor-are-refused` (at `ad775b05`) builds `8010449`, and tries it.
