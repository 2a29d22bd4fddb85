# A scan or a query of a document with very many recent changes left out its long values

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a document with a long value in the epoch, and some tens of thousands of fields changed since. No released build had it.

**Found by:** a tester of storage, on real nodes, while trying to break the change that holds fewer copies of a huge document.

## How it showed

A document had a value of 3 kB, and a patch added 40,000 small fields. Until the next epoch, scans and queries answered 200 with a body that was not JSON, and a query for that value found nothing.
If the value was in a quarantine entry, the list answered 500. A read by key was right, and nothing stored was lost.

## The cause

To save memory, a record of that size replaces its changes with the join of both layers. That copied the snapshot's entries before their long values had been loaded.
The values were then loaded into the originals alone, and the next join preferred the empty copies.

## The fix

Long values are loaded into both (`record.loadFar`, in `internal/storage/view`).

## What it cost

Such a document's long values are read twice.

## The test

`TestPagesHaveTheLongValuesOfADocumentWithVeryManyChanges`, in `internal/storage/view`.
