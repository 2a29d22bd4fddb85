# If two depots retry one entry, what the second depot then deletes, removes or resets comes back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It can happen if two depots that are out of touch retry the same quarantine entry, and a client of the later one then deletes or removes what was restored; retry at one depot only.

## How it showed

Both depots restored a document. A client of the second deleted it, or removed a field, or set its counter. After the return the document was as first restored, on every depot.

## The cause

Each retry writes copies of its own, in a new incarnation if the document is gone. The later retry falls, and its depot's later edits name only the copies that fell.

## The fix

Retries are no longer rivals, and both stand. Each notes the *original* of everything that it copies: the change that first wrote a value, or which part of which running total some increments were.
Copies of one original are *twins* (`crdt/retry_copies.go`). One of them shows or is listed, and whatever replaces one replaces all. Notes outlast copies, so that holds however many epochs lie between.
A delete that had seen one retry also ends the document that the other created, and what raced it there is listed. A conditional delete does not lose to that document.

Expiry takes no twin, since each retry was promised the life of its own document. At first a document that a conditional batch had edited was spared too.

A retry now falls only if its entry's write lands after all, or a claim that it built on loses. The document that it created is then lost like any other, and later edits of it are listed.
It used to be hidden until somebody wrote to it, which is what the model's four allowances were for. They are gone, and the model has a rule for twins.

Two other ways were rejected on paper. A name for the incarnation that is derived from the entry cannot tell "not yet arrived" from "deleted". Reading the fallen retry's names as the other's fails when one has more of the entry.

A review found that the rule [lost both values of two retries in opposite orders](retries-in-opposite-orders-lose-both-values.md), which is fixed. It also found that the exception for batches breaks a promise, as does the listing of a fallen retry's edits.
Those have entries of their own: [the batch](delete-misses-a-twin-that-a-batch-edited.md), [the edits](edits-fall-with-the-retry-that-created-their-document.md), and [a claim after the delete](claim-loses-to-a-twin-of-what-it-saw-deleted.md).

## What it cost

Space, counted from the format. A note has about 30 bytes and its path, or 60 for increments, where it had 15, and a snapshot keeps it for good. Objects have notes too.
A retry's increments are never added into the sum, so each leaves an entry of about 30 bytes until its document is deleted. Every read of such a document decodes its notes: after 500 retries of one field it took 1.4 ms and not 0.1, or 6 ms and not 2 for a counter (one run, on a busy machine). The formats of a Settle and of a record changed.

## The test

`TestWhatIsDoneToOneRetryHoldsForBoth` and `TestATwinsDeleteTearsNoBatch` in `internal/crdt`, and `TestTalesOfRetries` in `lab/sim`.
