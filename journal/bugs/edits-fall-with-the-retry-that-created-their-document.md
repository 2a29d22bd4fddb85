# A plain edit is listed as `lost-claim` if the retry that created its document falls

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a retry that restores a document after a conditional delete which then loses; edits of the restored document are listed, and can be retried.

## How it showed

A conditional delete quarantined an edit, which an operator retried. A client then patched the restored document. The delete lost to a rival, and the patch was listed, though it had no condition and raced nothing. After a put in the retry's place it lands.

## The cause

The retry falls with the delete, and its creation with it. Before [twins](delete-after-a-double-retry-is-undone.md) such a document stood again once somebody wrote to it, and the patch landed. That rule hid deletes, and was removed.

## What had been thought before

None has landed. A trial let such a document stand whenever a plain write had edited it. The reproduction passed, but 3 of 2,000 tales gave wrong answers: a delete left the document standing, and a claim on it fell at once, since the replay and some forty other places take a creation that has fallen for a document that is lost.
Nor would that be enough. An epoch that holds the fall, and not yet the edit, forgets the creation, so it would have to keep every such creation for good.

What is left to try is to write the creation as a plain change of its own, which stands whatever becomes of the copies, and merges as a put's would. While it has nothing in it, it must not show, and yet every delete must end it.
Meanwhile the edit is listed and can be retried, and [a removal holds](removal-is-undone-when-its-retry-falls.md).

## The fix

From format 10 on, an edit with no condition, which builds on nothing of its creator's, backs a provisional creation that had none: it writes a Create of its own in the same incarnation, which stands while any of them does (`internal/crdt/merge_backing.go`). `lab/model` checks the rule. See [journal 360](../360-what-a-claim-rests-on.md).

## What it cost

Until the next epoch, one more entry in each batch on such a document, and one for each plain writer. A creation that falls leaves a mark on its key, with a trace of each batch that fell there.

## The test

`TestAnEditOutlastsTheRetryThatCreatedItsDocument`, in `internal/crdt`.
