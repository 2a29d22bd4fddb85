# A put that stands shows only some of its fields, or none, once the batch that created its document has lost

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and one lost claim.
Promise: M1, a put replaces or creates a document; D2; docs/formats/rules-merge.md#claims: an edit with no condition does not
lose with the batch that created its document, and "then has the document to itself".

Two depots take one crane. The later one's batch also puts an order. A client there then puts the whole order again, with a new status.
Expected: the order as that put gave it, or (as on f4a07a2b) no order, and an entry for the put.
Got: the order is {"status": "loaded"} everywhere, final, with no ship and no tons, and the put is on no list. Those fields are only
in the lost batch's entry, which an operator would discard. A put that changes nothing leaves {}.

With --control the batch has no rival.

## The cause

1c90b194. A put writes only the fields that it changes, and so relies on the batch's provisional values for the rest. editor.back
(internal/crdt/merge_backing.go) makes it stand without the batch, but it does not write those values again.

## The fix

An edit backs a provisional creation only if it would mean the same without all that its creator wrote (`State.standsAlone`). Any other loses with it, and is listed. `lab/model` again refuses a document that has lost the deadline which its writers saw.

## What it cost

Such an edit is quarantined, though it had no condition.

## The test

`TestAnEditThatReliesOnItsCreatorsValuesFallsWithThem`, in `internal/crdt`. `lab/bugs/testdata/put-shows-half-a-document-when-its-creator-loses` stages it on real nodes.
