# When a client removes a field, the change feed gives an old value for it, which no read shows, and keeps to it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. If an epoch takes part of a returning depot's backlog before its sift arrives (only link cuts and plain patches), and a client then removes that field, every node's feed and sink give an old value for it that no read shows, with more false, even after another epoch.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: W1, when `more` is false the copy equals the node's documents [docs/changes.md#what-you-can-rely-on]; and so SK1.

What a user does: only plain patches, while links come and go. A depot writes a note that one neighbour gets, is cut off, and writes
the note again, in a backlog of over 256 KiB. The majority writes a later one, and commits an epoch. The depot fetches that
from a node which has lost the majority, while its neighbour returns to the majority, whose next epoch takes in the first note.
All links heal. A client then removes the note.

Expected: the feed gives the document with no note, as a read does.
Got: on every node, the feed gives it with the depot's first note, and `"more": false`. A further epoch does not mend the copy.

With --control no epoch comes between the neighbour's return and the depot's. Shown in 4 runs of 4.

## The cause

internal/storage/view/reader.go, Reader.JSON and JSONWith, join the snapshot and the overlay without
Overlay.SiftsInCut().Remove, which View.record and walkUntil apply. So feeds and indexes still see the values that a sift has withdrawn
from an epoch, and one shows as soon as the value that beat it is removed.

## The fix

A get and the reader behind feeds and indexes build a key's record by one function, `View.recordOf`. With no such sift it does no work.

## The test

`TestASiftReachesAValueThatAnEpochTookWithoutIt`, in `internal/storage/store`. Every comparison in the random histories of sifts now also holds that reader to a get.
`lab/bugs/testdata/feed-gives-a-withdrawn-value-for-a-removed-field` stages it on real nodes.
