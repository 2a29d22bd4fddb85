# A cut-off depot's batch is quarantined with no rival, if a document that it touched expires before it returns

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a batch with a condition that edits or releases a document with a `ttl`, such as a hold that is confirmed, in an outage that outlasts that deadline and an epoch. All of the batch is listed as `lost-claim`, with later edits of what it created. Nothing is lost; retry the entries.

**Found by:** a tester of the core, on real nodes.

## How it showed

A depot had a hold, and was cut off. While the hold was live, one batch released it and made a permanent booking. Nobody else wrote anything. The hold's deadline passed, and the others made an epoch. When the depot returned, its booking was in quarantine on every node. Without that epoch it stood.

## The cause

A snapshot kept no trace of a document that has ended, nor of the claims on it. So the replay cannot tell a hold that ran out from one that a rival confirmed and released, and it lets the late batch lose. [A due write is listed](due-write-from-an-absent-depot-is-listed.md) for the same reason.

## The fix

A fold that ends a document by its deadline, and lists nothing of it, leaves an *epitaph* (`internal/crdt/deadline_epitaph.go`). It names the incarnation, the write that set the deadline, and the last claims on it.
A transaction's record now says which write's deadline each part kept to. A late part stands if that is the epitaph's, it had seen those claims, and it neither renews nor replaces the document. A claim on the empty key passes it, as it came after the deadline.

A hold that a rival released leaves no epitaph. One takes no more claims once an epoch has decided any transaction on its key, or holds a new creation there. So of two depots that confirm one hold, only one stands, whichever epochs they reach.

We rejected a smaller rule: to let the batch stand if the epoch's time is past the deadline that it knew of. Both of those depots would have had their bookings.

## What it cost

The record of a conditional edit of a document with a deadline names one more change. A snapshot keeps up to 45,056 epitaphs, each a key and about 30 bytes, or at most 256. Every fold goes through them, and so does a listing of the quarantine, and a scan passes over them. They also [travel in a rejoin](expired-keys-travel-though-nothing-changed.md).

**The fix has limits,** and past them [the batch still falls](late-write-is-listed-once-its-epitaph-has-gone.md).

## The test

`TestABatchStandsThoughItsHoldExpiredAfterwards` in `internal/crdt`, beside the tests of what must still fall. The model no longer takes a deadline for a cause where one depot wrote in sight of it (`onlyRanOut`).
The reproduction is `lab/bugs/testdata/batch-falls-because-its-hold-expired-later` (at `ad775b05`).
