# A key that conditional batches keep deleting makes each such delete twice as large as the last

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took some tens of batches within one epoch, each of which had a condition on one key and deleted another without a condition. No fault was needed.

**Found by:** a survey of what it costs to create, edit and delete one key over and over, in each way that the API allows.

## How it showed

A client puts `job`, and then sends a batch that creates `done/N` if that is absent and deletes `job`. The seventh round sent 1.7 KB, and the size went on doubling. A run of 150 rounds never got to its end.

## The cause

Such a delete may fall with its batch, and its document would then come back. So the next delete ends that document again, and all the key's earlier ones too.

- Each new End took over the lists of all the earlier Ends of its document, without leaving out repeats. So the lists doubled.
- Even with short lists, n deletes wrote n²/2 Ends, which each of them then read. A round took 6 ms among the first fifty and 66 ms among the third, and sent 12.6 KB by then.

## The fix

An End with over 16 changes to list has each exception once. Of those that it lists only for an epoch to wait for, it has each writer's last. That means the same to every reader.
Shorter lists are written as before, since a fold may keep them and the golden folds pin their bytes.

Once more than 32 undecided batches have deleted a key, the next rests on those that ended 16 or more of its documents, and ends again only the rest (`crdt/txn_ends_again.go`). If one of those falls, it falls too.
A claim on the key, and a conditional batch that creates it, have always rested on such deletes. A delete outside a conditional batch is as before, and so is a retry.

Two ways were rejected. To end each document again only a few times would let it come back under a delete that stands, if those few all fell. One End for a range of documents would cost no batch its verdict, but it needs a new format and new rules in the replay, the fold and the cache.

## What it cost

Past those 32, a batch that loses can take with it the later batches that deleted the same key, although their own conditions held. They are listed as `lost-claim`, which is [an open bug](one-lost-batch-fells-all-later-ones-that-delete-its-key.md). Before, a node would have hung first.

The delete still reads the key's whole past, so its cost [still grows](lost-claims-and-claimed-members-slow-a-document.md), but in a straight line. In one run on a busy machine a round took 18 ms among the first 200, and 30 ms among the third. No format changed.

## The test

`TestDeletesInBatchesDoNotDoubleInSize` in `internal/storage/store`. In `internal/crdt`, `TestDeletesInBatchesWriteFewEndsEach` counts the Ends, and `TestADeleteInABatchStandsOnlyIfItsKeyStaysEmpty` has rivals on both sides of the bound.
`TestNoDocumentOutlivesAStandingBatchThatSawItDeleted` plays random stories with the bound at 2 and at 4.
