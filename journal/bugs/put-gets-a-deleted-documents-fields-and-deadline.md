# A put with no condition and no ttl gets the fields and the deadline of the document that its own client had deleted, and expires

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: M1 (a put replaces the document), T2 (a put with no ttl takes the deadline away), M6 (a write replaces what it had seen)
and D5 (a write that raced nothing takes effect). No other depot writes this key.

What a user does: a cut-off depot sends a batch that claims a crane and deletes a draft booking, which has a ttl. It then puts
the real booking under that key, with no condition and no ttl. The claim on the crane loses to the majority's.

Expected: the booking is just what was put, with no deadline. That is the outcome both if the batch stands and if it is never sent.
Got: the put is merged with the draft, whose other fields and deadline are back. At that deadline the booking reads 404 everywhere,
and the put is quarantined as expired.

With --control the batch does not delete the draft. It still loses.

## The cause

editor.create (internal/crdt/write.go) starts a new incarnation, and does nothing to one that only a provisional End hides.
Change.Edit calls endAll only for deletes, claims and expired documents, and earliestDeadline() is asked of the emptied state.
A patch that removes a field in that state is dropped in the same way.

## The fix

From format 10 on, a plain write that creates a document also replaces, for good, what it would have replaced in one that only a provisional delete hides. A put takes that one's deadline away (`internal/crdt/write_hidden.go`).

## What failed on the way

At first it named every Reset there, and so took a set that had raced the delete and was listed. One history in 600 showed that, before it was released.

## What it cost

A Removal for each field of the hidden document, once.

## The test

`TestAWriteReplacesWhatALostBatchHadDeleted`, in `internal/crdt`. `lab/bugs/testdata/put-gets-a-deleted-documents-fields-and-deadline` stages it on real nodes.
