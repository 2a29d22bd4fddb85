# An epoch can end a twice-retried document that a batch had kept alive

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Two depots had to retry one entry, one to edit its document in a conditional batch, and the other to delete its own.

## How it showed

In one of 9,000 tales of retries, a depot that held both the batch and the delete showed the document, and took a write to it. It then adopted an epoch. The document was gone, and the write was listed as `deleted`, though it had raced nothing.

## The cause

A document that a standing batch has edited is not ended with its twin's. A fold wrote that down only if it held the twin's delete too. Otherwise it made the batch final, and left nothing to tell it from a plain edit.

## The fix

A fold writes it down for every document that a retry created and such a batch has edited (`folder.withOutcome`).
The exception has since [gone altogether](delete-misses-a-twin-that-a-batch-edited.md), and its cost with it: such a document is ended before an epoch as after.

## What it cost

The exception now also covers a delete that arrives after the batch is final. That delete takes the copies, and leaves the later edits in the document.

## The test

The tale `batch-keeps-a-twins-document-across-an-epoch` in `lab/sim`.
