# A renewal that its own depot had replaced is listed as `expired`, with no values, until an epoch drops it

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a conditional renewal that seems lost and then stands, a longer one by the same depot, and a shorter deadline that had seen only that. Nothing is lost.

**Found by:** seed 1 of `TestHistoriesWithDeadlines`. The kind and rank are model-labelled.

## How it showed

A key's quarantine had an `expired` entry of `{}` before a fold, and not after it.

## The cause

The first renewal was not due, since the deadline's writer had seen it as lost. But a fold that does not end the document keeps only each writer's last Expiry, and that one was due.

## The fix

From format 10 on, an Expiry goes with its writer's last, if that is due (`State.isDueOrRenewed`). That is one more search for each Expiry that would be listed.

## The test

`TestARenewalIsNotListedIfItsDepotsNextWasDue` in `internal/crdt`.
