# A delete with a condition takes one document from a batch that is already final, though it had not seen that batch

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a batch with a condition that edits a second document without one, an epoch, and a conditional delete of that document at a depot that has heard of neither. The edit is listed as `deleted`, and the rest of the batch stands.

## How it showed

The check against the promises found it in `mixed` (seed 976343, at `mix/batches/156/`), once its rule for P50 no longer excused every late delete. A batch claimed one document and put another, and an epoch made it final.
A cut-off depot had deleted the second with `If-Match`. When it returned its delete stood, and the batch's put was quarantined alone.

Before that epoch the two would have been rivals, and one would have fallen whole. A final claim should beat every claim that had not seen it. A plain delete must win against a final batch, but this one need not.

## The cause

An epoch kept no sign that a plain edit was part of a batch with a condition, so the late delete met no rival.

## The fix

The fold now leaves a *seal* in each document that a conditional batch edited without a claim (`crdt/txn_seal.go`). A conditional delete names the seals that it saw, with the undecided batches, and falls to any other.
The same goes for a conditional write that gives the document an earlier deadline than the batch had accepted, which tore a final batch in the same way.

A document keeps one seal for each of the last 64 writers, and for all others of the same epochs. It had kept just 64, until a review tore the 65th batch of one epoch. That older seals are dropped was [a bug of its own](conditional-delete-tears-a-batch-whose-seal-is-dropped.md).
A delete with no condition still wins, even beside a claim on another key, as the contract says.

A review played 4,400 stories in which nothing raced, with epochs and abridged caches. No claim fell to a seal.

## What it cost

About 25 bytes in the snapshot for each seal, and such a document takes the long way through a fold. The replay now watches the key of every conditional delete or renewal, which is one more read of that key for each epoch. That was not timed.

## The test

`TestALateClaimDoesNotTearAFinalBatch`, `TestALateClaimDoesNotTearOneOfManyFinalBatches` and `TestAChainOfClaimsDoesNotTearAFinalBatch` in `internal/crdt`; the model's `checkNotTorn`; and `lab/bugs/testdata/conditional-delete-tears-a-final-batch/run` (at `ad775b05`), on three real nodes.
