# A plain edit is listed as `lost-claim` if the retry that created its document falls

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a retry that restores a document after a conditional delete which then loses; edits of the restored document are listed, and can be retried.

## How it showed

A conditional delete quarantined an edit, which an operator retried. A client then patched the restored document. The delete lost to a rival, and the patch was listed, though it had no condition and raced nothing. After a put in the retry's place it lands.

## The cause

The retry falls with the delete, and its creation with it. Before [twins](bug-delete-after-a-double-retry-is-undone.md) such a document stood again once somebody wrote to it, and the patch landed. That rule hid deletes, and was removed.

## The fix

None yet. The creation could be written as a plain change of its own, which stands whatever becomes of the copies, and merges as a put's would. It must then not keep a document alive that has nothing else in it.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/edits-fall-with-the-retry-that-created-their-document`.
