# A late claim stands though the batch that it built on has lost, if that was discarded and the hold has expired

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A losing batch with a plain edit of a document with a `ttl`, a later claim on that document at a depot that had not heard of the loss, and a discard before the epoch that expired it.

**Found by:** a tester who attacked the fix for [a batch whose hold expired later](batch-falls-because-its-hold-expired-later.md), on real nodes.

## How it showed

A depot's batch claimed a crane and noted that in a hold. It lost, and was discarded. The depot, unaware, confirmed the hold and booked. After an epoch had expired the hold, that booking stood and became final, while the crane was another's.

## The cause

The fold dropped the trace of the fallen edit along with the document, and left an epitaph that still let late claims stand.

## The fix

An epitaph lets no claim stand if any edit of its document had fallen, or if a guarded edit has come since.

## What it cost

In those cases a late batch is listed, as it was before there were epitaphs.

## The test

`TestALateClaimFallsWithADiscardedBatchThoughItsHoldHasExpired` in `internal/crdt`, and `lab/bugs/testdata/claim-outlives-a-lost-batch-once-its-hold-expires` (at `ad775b05`).
