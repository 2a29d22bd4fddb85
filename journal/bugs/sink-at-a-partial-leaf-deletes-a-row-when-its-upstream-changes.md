# A sink at a partial leaf deletes the row, and so the user's own columns, of a document that nobody deleted, when the leaf changes upstream

**Status:** fixed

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
The sink therefore waits 45 s, which saves the row only if the change turns up in that time.

## The fix

The sink [keeps the owner's columns](../500-a-row-that-comes-back.md) of such a row, and gives them back when the document turns up.

## The test

`TestSinkGivesADocumentThatComesBackItsColumns`, in `e2e`, for both databases.
`lab/bugs/testdata/sink-at-a-partial-leaf-deletes-a-row-when-its-upstream-changes` stages it on real nodes.
