# A document that a merge takes past the limit needs about 22 MiB of memory for each depot that added to it

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** If over a hundred depots each add up to a mebibyte of small fields to one document while they are cut off, every node can run out of memory when it reads or folds that document.

## How it showed

With 6 depots' patches a scan took 255 MiB, and so did a fold. With 24 each took over 1,000 MiB.

## The cause

A read and a fold each resolve all of a document's entries at once, at some 500 bytes for each field.

## The fix

The memory for each field has been cut by a quarter to a half, and still has no bound.

- The overlay joined a document's tables in two further buffers, and kept each table's part meanwhile. It now joins a huge one in one buffer, and lets go of the parts.
- A fold, a digest, a write and a read each resolved the document twice at once, before and after. They now do so in turn. A fold also drops the old entries while it works, and decodes them again.
- The cache no longer copies a document to find that it can leave nothing out.

These are the most bytes alive for each of 333,000 fields, in one run of each:

| | Before | After |
|---|--:|--:|
| The first fold | 396 | 266 |
| A later fold | 528 | 275 |
| A read or a scan, before the first fold | 396 | 266 |
| The same, after it | 284 | 284 |
| A write | 490 | 366 |
| The digest of a folded document that has changed | 520 | 396 |
| Rebuilding it from a difference | 399 | 343 |

Two ways to a bound were worked through, and not built.
To resolve a range of fields at a time is exact only while no delete, deadline, claim or contested object spans the ranges, so one racing delete would bring the whole cost back. It would also leave the 112 bytes of each entry, until tables, records and differences could all be streamed.
To let one value stand for all that one change wrote beside it fails for a set whose members were added one by one.
What is left to try is to store a document's entries under several keys, by ranges of paths, with what concerns them all under the first. That changes every format.

## What it cost

For a document of over 37,000 entries: a fold decodes it twice, a digest hashes all of its short values and not just those that changed, and three or more tables are joined by sorting.

## The test

`TestTheFieldsOfAnOversizedDocumentAreCopiedOnlyAFewTimes` in `internal/storage/store` counts what is allocated, and `TestAHugeDocumentHasTheSameDigestInOneStateAsInTwo` in `internal/crdt` checks the digest.
The reproduction is `lab/bugs/testdata/merged-document-needs-unbounded-memory`. It now has 48 depots, since 24 fit in a node's budget.
