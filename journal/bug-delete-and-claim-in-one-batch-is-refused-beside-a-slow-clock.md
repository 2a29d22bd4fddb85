# A batch that deletes a document and claims its key gets 409, after a write from a slow clock has lost there

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It took a depot whose clock was an hour slow, and three claims that had lost on two keys. The batch's condition holds, but it would lose at once, so a node refuses it with 409. Nothing is acknowledged or lost.

**Found by:** a developer, in one of about 15,000 fresh tales with deadlines.

## How it showed

A depot held all the writes of two others, and showed a document. It deleted that and claimed the key, in one batch, which fell at its own depot.

## The cause

It has not been traced in full. The slow depot's batch, which gave the document a deadline, had lost before the new batch, and stood after it. So the new batch did not name a claim that it then had to pass.

## What is left to try

No fix has been tried.

## The test

`lab/bugs/testdata/delete-and-claim-in-one-batch-is-refused-beside-a-slow-clock` is expected to fail.
