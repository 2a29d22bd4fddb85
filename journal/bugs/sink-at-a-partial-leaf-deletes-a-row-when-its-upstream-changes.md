# A sink at a partial leaf deletes the row, and so the user's own columns, of a document that nobody deleted, when the leaf changes upstream

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (the leaf's upstream is cut off from the other depots for a minute; no disk is lost).
Promise: SK2, docs/changes.md: "The sink never deletes the row of a document that exists".
Expected: the row keeps its note. Got: it is deleted, and comes back without it.

--control makes it a full leaf, which hands those changes back.

## The cause

a partial leaf drops the changes that its new upstream lacks "until they turn up" (docs/partial-leaves.md), and is current again from then on. Its feed
reports their documents as deleted, on a page that is not stale.

## What was tried

A partial leaf no longer calls a delete `for_good` if it holds nothing of the key (`TestALeafVouchesOnlyForADeleteThatItHasBeenSent`, in `internal/storage/extract`).
The sink therefore waits 45 s, which saves the row only if the change turns up in that time. The reproduction's outage is longer, and it still fails.

## What is left to try

The leaf could keep on disk the clock of the changes that it has dropped, and mark its feed stale until they turn up, or their depot is removed or has lost them.

## The test

`lab/bugs/testdata/sink-at-a-partial-leaf-deletes-a-row-when-its-upstream-changes` stages it on real nodes.
