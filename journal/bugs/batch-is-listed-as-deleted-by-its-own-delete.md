# A batch that lost was listed as `deleted`, though nobody else had deleted its document

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Rare: a conditional batch must increment a document and then delete it, and arrive after an epoch has expired that. Only the reason is wrong.

## How it showed

A tale with deadlines.

## The cause

An increment in a document that the epoch has forgotten was supposed to have raced a delete, even if its own batch had deleted it.

## The fix

Such an increment gives no reason, so the entry says `lost-claim`, as the rest of its batch does (`quarantine.explain`).

## What it cost

Nothing.

## The test

The tale `batch-is-listed-for-an-increment-that-it-deleted`, in `lab/sim`.
