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

## What failed

Before it dropped others' changes, the leaf wrote again, as its own, those of their values and removals that its writes rested on. That passed the reproduction, and was taken back.
The copy had a new dot, so it [outlived a removal](removed-field-returns-when-a-partial-leaf-changes-its-upstream.md) by an upstream that was only away. And the leaf could not tell its puts from its patches, so it [passed on a revoked depot's edits](leaf-hands-in-a-revoked-depots-edits-under-its-own-name.md). It also left counters out.
To list those values at once was weighed too. The leaf would still show a document that nobody wrote, and the entry would be false if the upstream was only away.

## The fix

A partial leaf drops nothing that one of its puts has left alone, until that is lost for good, and then it lists it.

1. A put that finds another writer's news leaves a Touch, as a second put of the same document would. So the leaf can tell it from a patch, after a restart too, and in every format.
2. The leaf refuses a refill that would change such a document by taking changes from before the put. It [pledges](../391-a-partial-leafs-pledges.md) those, as it does its claims.
3. If their writer is removed, or returns without them, the leaf lists them as `recovered`, and takes the refill. A retry makes the put whole.

A delete, and a patch's `null`, were lost in the same way if the upstream had done the same just before. At a partial leaf they now name the same values again, and need no wait.

Two more cases were [fixed later](partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md).

## The cost

Such a leaf is offline until its old upstream is back or removed, with an alarm after a minute, and it wastes one refill. Its plain writes still leave.
Each such put has one more row, whatever the number of writers, and no more syncs. A refill that drops changes reads the leaf's overlay once. A depot's write pays one atomic load.
`tideline revert` takes the Touch for a put of the whole document, and so calls more fields unsure.

## The test

`TestAPartialLeafsPutShowsWholeUntilWhatItLeftAloneIsListed` and `TestAPartialLeafsRemovalsOutliveTheSameOfItsUpstreams` in `lab/leafsim` fail without the fix. `TestAPartialLeafWaitsForNothingThatItsWritesDidNotLeaveAlone` bounds it.
`lab/bugs/testdata/partial-leaf-loses-half-of-its-put-with-its-upstream` stages it on real nodes.
