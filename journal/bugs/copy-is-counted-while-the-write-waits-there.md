# A put that was confirmed on two disks was lost with one, since the second depot had it but could not show it

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Clients that used `?copies=` on a document that had lately been deleted and made again, had expired, or had conditions, at a depot that restarted with a backlog.

## How it showed

A depot that was cut off created a document, and restarted. When its link returned, a client deleted the document with a condition, and put it again with `?copies=2`. That answered 200.
After the loss of that one disk, no depot showed the document. In random stories of three depots, several in a hundred ended with a depot that would count as a copy and did not show the write.

## The cause

A receipt names what the write rests on directly. But one of those changes, or an earlier one of the same writer, may be a transaction that builds on something else, under any key.
Here the put waited for the delete, and the delete for the creation, which was still in the backlog. `Tideline-After` noticed that at the reader. The count of copies did not.

## The fix

A depot counts only once none of the named writers' transactions, up to the named changes, waits there. Naming the whole chain in the receipt was ruled out, since it can have any length.
If one waits at the asker too, its cause may be lost for good. The asker then asks for all that it holds, and for no more.
A receipt now also names a transaction that the epoch holds and left waiting, since a depot on that epoch may still lack its cause.

## What it cost

A question about copies has one more byte. A confirmation may wait for the cause of an unrelated transaction by the same writer. While some transaction waits, a depot that is asked looks through that writer's verdicts.

## The test

`TestADepotThatHasAWriteWholeShowsItsOutcome` and `TestAWriteRestsOnATransactionThatItsEpochLeftWaiting` in `internal/storage/store`, `TestATransactionThatWaitsEverywhereHoldsUpNoConfirmation` in `internal/daemon/node`, and `TestADepotDoesNotCountWhileTheWriteWaitsThere` in `internal/protocol/copies`.

## The review

A transaction that the epoch left waiting was still missed by [`WAIT`](wait-counts-a-depot-whose-epoch-hides-the-write.md) and by [`Tideline-After`](read-after-a-write-misses-a-folded-transaction.md).
