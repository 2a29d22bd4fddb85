# A field that a patch removed comes back, and a counter that it set gets old increments, when three deletes of its key lose

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which three batches that delete a key lose.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

A patch set a count to 100 and removed a hold, two deletes after an increment of 16 and that hold. The deletes lost, and the document had 116 and the hold.

## The cause

A patch reached only each writer's last deleted document. But that one's edits had replaced only the fields that they named.

## The fix

A patch reaches every deleted document that may come back, as a put does. The cache tells them apart by the paths that may return.

So the cache keeps a few such documents for each set of paths. A key whose every document has fields of new names, and that is deleted only by conditional writes and never put, keeps all of them until the next epoch.

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random. `lab/bugs/testdata/removed-field-and-old-count-return-after-three-lost-deletes` stages it on real nodes.
