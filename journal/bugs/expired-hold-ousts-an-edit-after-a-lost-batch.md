# A patch or an increment that raced nothing is quarantined, if a batch that then loses had created its document in the place of an expired hold

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** A batch with a condition must create a key by an edit with none, where a claim's document has expired, and then lose on another key before the next epoch. The later edit is listed whole as `lost-claim`, and can be retried.

**Found by:** the simulator, in a history with deadlines. The kind and rank are model-labelled.

## The cause

Such an edit [does not lose with the batch](../../docs/formats/rules-merge.md#claims): it backs the creation (`editor.back`). It also repeats the batch's clearing of the expired document, but only if that one was plain, and so would merge again.
A claim's is left to the batch. When the batch falls, the expired hold stands again, and ousts the backed creation. `67331475` does the same.

## What was tried

[A patch](../patches/expired-hold-ousts-an-edit-after-a-lost-batch.patch) has an edit with no condition clear a claim's document too, as `editor.keepCleared` does for a creation of its own. It passes the reproduction, 3,000 variations on it, the tales that once failed, and `TestTalesWithDeadlines`.
It adds an entry whether or not the batch goes on to lose, which changes two lines of `folds.11.golden` and redraws some histories. So it waits for the next redraw. The tests of `crdt` have not been run with it.

## The test

`lab/bugs/testdata/expired-hold-ousts-an-edit-after-a-lost-batch` is expected to fail.
