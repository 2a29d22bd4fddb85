# A write made in sight of a deadline is quarantined, if an epoch expires its document before it arrives

**Status:** open

**Rank:** 2, broken promise

**Exposed:** It takes a depot that edits documents with a `ttl` during an outage which outlasts their deadline and an epoch. Each such document gets an `expired` entry, though the write raced nothing. Nothing is lost. Discard those entries, since a retry brings the document back with no deadline.

**Found by:** a tester of the core, on real nodes.

## How it showed

A depot that was cut off patched, incremented and claimed three documents, which showed their deadline. They expired, and it listed nothing. The others made an epoch, and when it returned all three writes were listed. Without that epoch none was.

## The cause

A snapshot keeps no trace of a document that has ended. So a write that arrives afterwards cannot be told from one that raced a delete, or a shorter deadline, and it is listed to be safe (`State.cameTooLate` only picks the reason).

## What is left to try

Nothing was built. One small rule would do it: drop a late write once an epoch's time has passed the deadline that it knew of. We rejected that, because it would also drop, without a trace, an edit that raced a delete or a shorter deadline. It would do so even where the document had been renewed meanwhile, so that the edit should have lived.

A sound fix needs the snapshot to say that this document ended by its deadline, and by which. That is a tombstone for each document that expires, kept until every member has passed the epoch. It needs the same word from the members as [the marks of removed fields](bug-removed-counters-and-claims-stay-for-ever.md) do.

## The test

`lab/bugs/testdata/due-write-from-an-absent-depot-is-listed`, on real nodes, is expected to fail.
