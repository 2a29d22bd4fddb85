# One batch that loses can take with it every later batch that deleted the same key, once there are over 32

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes over 32 batches within one epoch that each have a condition on one key and delete another, the same in all, and a rival that beats one of them. Later ones are then listed as `lost-claim` though their own conditions held, and the deleted document is back. Nothing is lost.

**Found by:** a tester of the fix for [deletes that doubled in size](deletes-in-batches-double-in-size.md), which caused it.

## How it showed

A worker puts `job`, and then sends a batch that claims `done/N` and deletes `job`, sixty times. A rival for `done/32` alone felled all 27 later batches. A rival for an earlier receipt fells only that one. That breaks P6 and P41.

## The cause

Such a delete may fall with its batch, so each later one must keep the key's earlier documents from coming back. To end them all again costs the square of their number. So past 32 a batch rests on an earlier one that ended most of them, and falls if that does (`editor.endsToRestOn`).

## What had been thought before

No fix has been tried. That rule was kept, since without it such a worker brings every node to a crawl, which is worse. The fix is one End for a range of a writer's documents, which needs a new format and new rules in the replay, the fold and the cache.

We weighed ending a document for good once 32 batches have ended it. That needs no format, but loses the document if they all fall, as they do when two depots have run the same jobs.

## The fix

From format 10 on, the put of the next job replaces the last one's values for good. Once eight batches have deleted such an emptied document, a plain write ends it too (`editor.endEmptied`). Nothing is lost if they all fall, since the put had replaced it. So the documents no longer gather, and no batch rests on another.
Jobs that do not replace each other still gather, which is [a bug of its own](batches-fall-with-an-earlier-delete-of-their-key.md).

## What it cost

Each batch writes at most 9 Ends, where it wrote up to 33.

## The test

`TestAQueueLosesOnlyTheBatchThatHadARival`, in `internal/crdt`. `lab/bugs/testdata/one-lost-batch-fells-all-later-ones-that-delete-its-key` stages it on real nodes.
