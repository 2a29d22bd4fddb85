# A plain delete of a busy document quarantined batches that it had seen

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only if a batch has a condition on a document and changes nothing in it, and before the next epoch another depot deletes that document with a condition, it is created again, and it gets busy.

## How it showed

A review told that story, with no race in it. A plain delete then put the batch in the quarantine at that very depot, with every later one that built on it.

## The cause

A plain delete ends again what a conditional one has ended, and must name the batches that it saw there. Such a batch leaves only its claim. The cache's abridged copy dropped claims on dead incarnations, so the delete seemed to have raced it.

## The fix

Abridging keeps a claim on a field, if its incarnation may be ended again and nothing else in that speaks for the transaction.

## What it cost

The cache keeps that claim and its incarnation until the next epoch.

## The test

`TestADeleteOfAnAbridgedDocumentFellsNoBatchThatItSaw`, in `internal/crdt`.
