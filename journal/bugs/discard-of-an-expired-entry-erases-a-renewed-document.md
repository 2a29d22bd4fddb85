# A retry or discard of an expired entry erased its writer's other values from a document that had been renewed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a retry or discard of an `expired` entry before an epoch has expired the document, and a renewal that arrives afterwards.

## How it showed

A depot wrote a cargo, and later a note that raced a deadline. The note was listed, and discarded. A renewal then arrived from a cut-off depot, and the document came back empty. The cargo was in no list.

## The cause

A retry or discard takes all of its writer's earlier changes in the document. That included those which were due by the deadline, and so not in the entry.

## The fix

It names the changes that were due, and leaves them. [Part of a running total](retry-of-expired-increments-takes-the-due-ones.md) cannot be named, and that is open.

## What it cost

About 9 bytes for each such change.

## The test

`TestSettlingWhatRacedADeadlineLeavesWhatWasDue` in `internal/crdt`.
