# A write at a cut-off depot erases that depot's fields from a merged document that has not expired

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes two depots that create one key at once, the later with a longer `ttl` or with `never`, and a write at the first, which has not heard of the second, once its own `ttl` has run out.

## How it showed

Two creations had merged, and an epoch showed both with a long life. The first one's depot found its own expired, and patched the key. Its cargo left the document everywhere, and was in no list.

## The cause

A clearing is judged by the deadline of its own creation, unless some renewal has named both.

## The fix

We had a cleared creation go by another plain one's deadline, if that was longer. That passed the reproduction, but the simulator broke three drafts in turn, so it was taken out.
Going by when the other was made let a later renewal revive a document that had expired. Going by when its deadline was set voided other clearings, which named the shorter one. With that mended, one tale still had a write that did not show at its own depot.
Each time the trouble was that a write which finds a merged document expired changes the verdict on earlier clearings. `TestADocumentDoesNotLiveOnInTheOneThatReplacesIt` keeps two such cases.

What is left to try: let the clearing hold, but count its deadline as contested, so that the values are listed. That ends the loss, and changes no verdict.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/clearing-erases-half-of-a-merged-document/run`, which is expected to fail.
