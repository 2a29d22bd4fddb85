# With no restart, `Tideline-After` showed half of a put, and showed a document that the client had deleted

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A client that put back a field, or repeated a delete, that a third depot had just written, and then read at a node which lacked that depot's write.

## How it showed

A read that named the put showed a document that nobody had written. One that named the delete showed the document.

## The cause

A put writes only what it changes, and a delete of an absent document writes nothing to it. The wait looked only at the write's own change.

## The fix

The receipt names the changes that the outcome rests on, whoever made them, as [the put that was half lost](put-confirmed-on-two-disks-is-half-lost.md) tells. That includes the removal that a patch of `null` found already done.

## What it cost

Nothing more than that fix did.

## The test

`TestAReceiptNamesAllThatItsOutcomeRestsOn` in `internal/storage/store`, which plays 300 random stories.

A review found [two more ways](write-is-hidden-by-a-value-that-was-removed.md), which are fixed too. A receipt does not name what made another write's claim fall, so a reader that lacks that may for a moment show the claim beside the write, or list the write as having lost to it.
