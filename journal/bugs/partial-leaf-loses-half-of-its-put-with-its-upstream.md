# A partial leaf silently loses half of a put that it acknowledged with two copies when its upstream goes, and shows a document that nobody wrote

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (an upstream is cut off from the other depots. It lasts until that returns, or for good if its disk is lost).
Promise: B1, B7, L1, L3 and D11: a leaf keeps and shows every write that it acknowledges, through any loss of its upstream.
The berth is Ada's. The upstream gives it to Bea. The leaf's client puts {"ship": "Bea", "state": "moored"} with ?copies=2, and gets 200.
Expected: that document. Got: 20 s after the leaf has moved on, a fresh 200 with {"ship": "Ada", "state": "moored"}, with nothing listed and no alarm.

With --control the upstream writes another value, so that the put changes both fields.

## The cause

a put leaves out the fields that it does not change (crdt.State.RestsOn), even at a partial leaf, whose told layer may be dropped and cannot be handed back.
Unlike partial-leaf-refuses-its-edit-of-a-dead-upstreams-document, the document is an old one, so nothing waits, and nothing is listed.

## What failed

Before it dropped others' changes, the leaf wrote again, as its own, those of their values and removals that its writes rested on. That passed the reproduction, and was taken back.
The copy had a new dot, so it [outlived a removal](removed-field-returns-when-a-partial-leaf-changes-its-upstream.md) by an upstream that was only away. And the leaf could not tell its puts from its patches, so it [passed on a revoked depot's edits](leaf-hands-in-a-revoked-depots-edits-under-its-own-name.md). It also left counters out.
Next to try: list those values as recovered, in place of writing them.

## The test

`lab/bugs/testdata/partial-leaf-loses-half-of-its-put-with-its-upstream` stages it on real nodes.
