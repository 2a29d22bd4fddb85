# A retry of superseded values by filter writes a deleted document's value over a new document that has the same key

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. A retry of superseded values by filter does not skip a value whose document was deleted if the key has been used again: it replaces the new document's value, which is then in no list.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q7, a retry by filter "skips values whose documents are gone" (docs/runbooks/quarantine.md#after-a-depot-returns;
  docs/formats/rules-api.md#retrying-an-entry).
What a user does: depot2's value in berth/1 is superseded. Later depot0 deletes that document, and creates another under its key. The operator runs
  `tideline quarantine retry --reason superseded --node depot2 --prefix berth/`.
Expected: the value is refused, since its document is gone, and the new one stays as it is.
Got: "retried 1". The new document has the deleted one's value, and its own is nowhere.

## The cause

internal/daemon/lists/restore.go, Lists.restoring, asks only whether the key has a document. A listed value does not name its creation.
Shown in 4 runs of 4. With --control the key is not used again, and the retry is refused.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost. A listed value names its incarnation, and a retry by filter writes to no other.

## The test

`TestARetryInBulkWritesOnlyToTheDocumentThatAValueLostIn` in `internal/daemon/lists` fails without the fix.
`lab/bugs/testdata/bulk-retry-writes-a-deleted-documents-value-over-a-new-one` stages it on real nodes.
