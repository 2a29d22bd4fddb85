# A partial leaf that goes on editing a document whose creation only its dead upstream had answers 503 for it, and for scans, until the next epoch

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (the upstream is cut off or dies; a document that is edited often. Once a second did it too, as did an urgent prefix).
Promise: B7 and L3; docs/partial-leaves.md#when-something-fails allows `repairing` only if no epoch comes in two minutes.
Expected: the edits show, or are quarantined.
Got: the epoch is made, and the document and every scan across it answer `repairing` all the same. Writes to it still get 200.

--control edits it once.

## The cause

c0eaf26b is incomplete, as its bug's file, which is marked fixed, foresees. Feed.take (protocol/partial/feed.go) overrules after one epoch, and
nothing asks for another for the edits after its cut.

## The fix

The upstream looks again 5 s after it has overruled the leaf, and then three more times within some seven minutes. If an edit waits, it makes another epoch. The document still answers `repairing` until that has come.

## The test

`TestAPartialLeafListsTheEditsThatItMakesUntilItIsOverruled` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-still-refuses-a-dead-upstreams-document-that-it-keeps-editing` stages it on real nodes.
