# A cut-off depot's batch is quarantined with no rival, if a document that it touched expires before it returns

**Status:** open

**Rank:** 2, broken promise

**Exposed:** It takes a batch with a condition that edits or releases a document with a `ttl`, such as a hold that is confirmed, in an outage that outlasts that deadline and an epoch. All of the batch is listed as `lost-claim`, with later edits of what it created. Nothing is lost; retry the entries.

**Found by:** a tester of the core, on real nodes.

## How it showed

A depot had a hold, and was cut off. While the hold was live, one batch released it and made a permanent booking. Nobody else wrote anything. The hold's deadline passed, and the others made an epoch. When the depot returned, its booking was in quarantine on every node. Without that epoch it stood.

## The cause

A snapshot keeps no trace of a document that has ended, nor of the claims on it. So the replay cannot tell a hold that ran out from one that a rival confirmed and released, and it lets the late batch lose. [A due write is listed](bug-due-write-from-an-absent-depot-is-listed.md) for the same reason.

## What is left to try

Nothing was built. One small rule would do it: let the batch stand if the epoch's time is past the deadline that it knew of. We rejected that, because two depots that had each confirmed one hold would then both have their bookings, one of them final already.

A sound fix needs the snapshot to say that the hold ended by its deadline and with no further claim, until every member has passed that epoch.

## The test

`lab/bugs/testdata/batch-falls-because-its-hold-expired-later`, on real nodes, is expected to fail.
