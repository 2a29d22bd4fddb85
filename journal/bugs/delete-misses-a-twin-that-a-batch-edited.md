# A deleted document stays if two depots had retried it, and a conditional batch has edited the other's copy

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes two depots that are out of touch and restore one deleted document, a delete at one, and at the other a conditional batch or two conditional edits in a row; the restored values go, but the document stays with those edits.

## How it showed

Two depots retried one entry. A client of one deleted the document, and a client of the other edited it in a batch with a condition. The document ended with the batch's edit, though nothing that raced a delete may show.

## The cause

A twin's delete is worked out when the document is read, and the replay knows nothing of it. To end the document there would tear the batch, so `State.endWith` leaves it. It cannot tell a batch from a claim that its depot has extended.

## The fix

The exception is gone, and the replay now knows of these deletes (`crdt/retry_twins.go`). An End lists the retries whose copies it took. A batch that edits a document which a retry created says so in its record, with the retries that its writer knew to be harmless.
It falls whole to any other such End that had not seen it, once that retry has arrived. From there the usual rules apply: a conditional delete is the batch's rival, and loses to it once it is final, while a plain one that comes that late takes the document alone.

Two things failed on the way. A batch fell at its own depot if the delete had come before the retry that it took, so such an End now counts only from the retry's arrival.
And matching the two retries by their originals would have felled every batch on a copy of a copy, which is why the writer lists what is harmless.

## What it cost

About 10 bytes in an End for each retry that it takes, and as many in such a batch's record for each writer that has retried on the key, counted from the format. The formats of both changed.
A batch also falls if it races the delete of a document that another depot had restored from a different entry, if it had not heard of that retry. Its own document then stays, and the batch is listed.

## The test

`TestATwinsDeleteTearsNoBatch`, which had pinned the wrong result, and the other tests in `internal/crdt/retry_twins_test.go`. The model has a rule for it, which the tale `delete-ends-a-twin-that-a-batch-edited` in `lab/sim` broke.
The reproduction is `lab/bugs/testdata/delete-misses-a-twin-that-a-batch-edited` (at `ad775b05`).
