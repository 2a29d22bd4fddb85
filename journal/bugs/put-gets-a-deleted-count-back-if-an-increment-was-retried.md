# A put that repeats a counter gets the deleted document's whole count added to it, if an increment of that counter had been retried

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which a batch with a delete loses, and a retry before that is known.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

A batch deleted a tally of 1000, and the next began with +16. A +4 that had raced the delete was retried, and a put repeated the 20. The batch lost, and the tally read 1020.

## The cause

The put passed over the whole of a hidden field that a retry had copied. It had to, because `editor.takeLeave` took a Removal in the hidden document for a removal of the copy.

## The fix

The put spares only the originals of the copies that it repeats. What it writes in a hidden document bids no farewell.
In the first attempt a farewell's Taken overwrote the put's own, since they share a slot. They are now united (`editor.takeWithTheDeleted`).

It costs a Removal and a Taken, as for any other hidden counter.

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random. `lab/bugs/testdata/put-gets-a-deleted-count-back-if-an-increment-was-retried` stages it on real nodes.
