# A value that a retry had overwritten shows again, in place of a later put's, when the delete that the retried edit had raced loses

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which a batch with a delete loses, and a retry before that is known.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

A berth of "south" had raced a batch's delete, and was retried over the next document's "north". A put repeated it. The batch lost, and "north" showed, with "south" as a conflict.

## The cause

The retry fell with the delete, and so did its replacement of "north". The put had written nothing for a field that it left as it was.

## The fix

A put that repeats a retried value replaces for good what that had replaced (`editor.confirmRetries`). That costs a Removal, and for a counter a Taken, once.
To write the value afresh was rejected, since the put would then undo concurrent edits of a field that it had not changed.

With no put after the retry, the two values are still concurrent once it has fallen, and the later shows.

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random. `lab/bugs/testdata/value-that-a-retry-overwrote-comes-back-over-a-later-put` stages it on real nodes.
