# A partial leaf silently loses half of a put that it acknowledged with two copies when its upstream goes, and shows a document that nobody wrote

**Status:** fixed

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

## The fix

Before a leaf drops other nodes' changes, it writes again, as its own, those of their values and removals that its writes rest on (`Store.Without`). They keep their timestamps, so they beat nothing that the originals would not. Meanwhile a put that would rest on them gets `repairing`.
To have a leaf's puts write every field was rejected: they would then undo concurrent edits of fields that they had not changed.

It costs one read of the overlay at each such drop, and one atomic load for each put, which was not timed. The leaf knows only each writer's last change that it relied on, and after a restart takes it to be the last of all. So it may restate a value in a document that it had only patched.
[Counters, deadlines and deletes are not restated](partial-leaf-loses-a-counter-that-its-put-left-alone.md).

## The test

`TestALeafsPutOutlivesTheChangesThatItLeftAlone` in `lab/leafsim`. `TestLeafShowsWhatItsUpstreamDoes` in `internal/storage/extract` now hands those writes in too, before it compares.
`lab/bugs/testdata/partial-leaf-loses-half-of-its-put-with-its-upstream` stages it on real nodes.
