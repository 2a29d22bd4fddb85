# A deleted document stays if two depots had retried it, and a conditional batch has edited the other's copy

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes two depots that are out of touch and restore one deleted document, a delete at one, and at the other a conditional batch or two conditional edits in a row; the restored values go, but the document stays with those edits.

## How it showed

Two depots retried one entry. A client of one deleted the document, and a client of the other edited it in a batch with a condition. The document ended with the batch's edit, though nothing that raced a delete may show.

## The cause

A twin's delete is worked out when the document is read, and the replay knows nothing of it. To end the document there would tear the batch, so `State.endWith` leaves it. It cannot tell a batch from a claim that its depot has extended.

## The fix

None yet. Sparing the document was chosen over tearing the batch, and loses nothing. The replay would have to know which incarnations are twins, and fell the batch to the delete of either. A record would need the originals of the incarnations that it edits, and an End those of the one that it ends.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/delete-misses-a-twin-that-a-batch-edited`.
