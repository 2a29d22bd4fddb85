# An epoch takes increments that lost a conflict off their depot's list of lost writes

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a field that one depot increments while another gives it a value that is no integer. The amount stays under the document's `conflicts`, but after an epoch it names no depot, and has no id to restore it by. If two depots incremented, one is credited with both.

**Found by:** a tester of the clients, on real nodes.

## How it showed

A depot's outcome listed its beaten increment as lost, with an id. After the next epoch that list was empty, and the conflict had `"node": ""`.

## The cause

A counter is one value, however many depots have added to it, so it is one conflict with one writer. A fold adds its totals into a sum that has none, whether or not the counter shows.

## The fix

A fold leaves the totals of a counter apart for as long as it is a conflict (`internal/crdt/counter_beaten.go`). The conflict is on the list of every depot that has increments in it.

It stays one value, under the name of the last depot to add to it. One conflict for each depot would be a trap: to restore one writes the field, which would drop the others.

Increments that [an epoch had summed before they were beaten](summed-increments-that-lose-are-on-no-depots-list.md) still name nobody.

## What it cost

A fold lays out each document in which it has totals to add up. A beaten counter keeps its totals until its field is next written, and so folds to other bytes.

## The test

`TestABeatenCounterKeepsItsWritersThroughEpochs` in `internal/crdt`, and `TestABeatenCounterIsALostWriteOfEveryDepotThatAddedToIt` in `internal/daemon/superseded`. `lab/bugs/testdata/epoch-takes-beaten-increments-off-their-depots-list` (at `ad775b05`) passes.
