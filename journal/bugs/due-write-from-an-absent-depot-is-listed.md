# A write made in sight of a deadline is quarantined, if an epoch expires its document before it arrives

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a depot that edits documents with a `ttl` during an outage which outlasts their deadline and an epoch. Each such document gets an `expired` entry, though the write raced nothing. Nothing is lost. Discard those entries, since a retry brings the document back with no deadline.

**Found by:** a tester of the core, on real nodes.

## How it showed

A depot that was cut off patched, incremented and claimed three documents, which showed their deadline. They expired, and it listed nothing. The others made an epoch, and when it returned all three writes were listed. Without that epoch none was.

## The cause

A snapshot kept no trace of a document that has ended. So a write that arrives afterwards cannot be told from one that raced a delete, or a shorter deadline, and it is listed to be safe (`State.cameTooLate` only picks the reason).

## The fix

The fold leaves [an epitaph](batch-falls-because-its-hold-expired-later.md), which says that the document ended by its deadline, and by which. A late write is judged as if that epoch had held it, and goes with the document if its depot had accepted that deadline. That holds even if the key has been created again.

A deleted document leaves none, nor does one whose expiry listed something. A late delete, or a late change to the deadline, cancels the epitaph, so the writes that arrive with it or after it are listed as before.

We rejected a smaller rule: to drop a late write once an epoch's time has passed the deadline that it knew of. That would also drop an edit that raced a delete or a shorter deadline.

On the way, the tales showed that the fold's own End for the late writes changed the reason of a batch that had fallen. Reasons now ignore that End (`State.wasForgotten`).

## What it cost

The space and time of the epitaphs. They are limited, and without one [the write is still listed](late-write-is-listed-once-its-epitaph-has-gone.md).

## The test

`TestADueWriteIsNotListedForComingLate` and `TestALateWriteThatRacedSomethingIsStillListed` in `internal/crdt`. `TestTalesWithDeadlines` fails without the fix, since the model was tightened.
