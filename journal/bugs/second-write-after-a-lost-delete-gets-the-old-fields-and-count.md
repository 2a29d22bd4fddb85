# A put still gets a deleted document's fields and increments, if an increment or a patch had created the key again before it

**Status:** open

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a batch that loses a claim.
Promise: M1, a put replaces the document; M6, a write always replaces what it had seen.

One depot makes every write to a tally, {"note": "old", "n": 7}. A batch that will lose its crane deletes it. An increment creates it again.
A plain put then makes it {"n": 100}. Expected: {"n": 100}, whether the batch stands or not. Got: {"n": 107, "note": "old"}.

With --control the put creates the key itself.

## The cause

58a259a3 is incomplete. Only the write that creates the key runs editor.writeToHidden (internal/crdt/write_hidden.go). Journal 361 owns up
to that for a later patch, but not for a put, and no open bug has it.

## The test

`lab/bugs/testdata/second-write-after-a-lost-delete-gets-the-old-fields-and-count` stages it on real nodes.
