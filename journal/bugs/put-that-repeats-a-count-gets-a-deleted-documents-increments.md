# A put that repeats a counter gets a deleted document's increments added to it, when two deletes of its key lose

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which two batches that delete a key lose.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

At one depot a batch deleted a tally. Then came a put of 500, +16, another such batch, +100, and a put that repeated the 100. Both batches lost, and the tally read 116.

## The cause

A put left a Reset in each deleted document. Once those came back, that Reset was the counter's latest set, and what later puts had taken did not hold against it. Until `bc4c566f` the next put's Reset hid this, but beat concurrent sets. So this is a regression of that fix.

## The fix

One rule, from format 10 on: **in a deleted document a plain edit only takes away, and sets nothing.** It names the old values and Resets, and leaves a Taken for the increments (`editor.replaceDeleted`).
That [had failed before](second-write-after-a-lost-delete-gets-the-old-fields-and-count.md), because [a replaced Reset still counted](epoch-brings-back-an-increment-that-a-retried-set-had-taken.md).

The random check failed in 115 of 4,000 plays before this fix and those of its family. It also found that a put missed a deleted document's field if the cache had moved that to its annex. The put now takes it back.

The first form still failed in 22 of 16,000 plays, all of one kind. A put repeated a retried set, and its Takens did not hold for that set's original, which came back with the deletes' loss.
An increment now counts as taken only if its Taken holds for the set that shows, and for its original (`State.holdsForWhatShows`). And a Taken names the original's document even if the same depot made the present one (`editor.nameOriginal`).

It costs one entry fewer for each hidden counter. With 600 writers of one, the first put after its delete writes 7,345 bytes, where it wrote 14,558. The next writes 56, and a put with no delete 7,265, both as before.

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random, and `TestAPutThatRepeatsARetriedSetKeepsIncrementsFromItsOriginal` has the retried set. `lab/bugs/testdata/put-that-repeats-a-count-gets-a-deleted-documents-increments` stages it on real nodes.
