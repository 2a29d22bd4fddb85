# If damage takes a delete, the deleted values are listed as `deleted` while the rest of their batch shows

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes damage to every copy of a delete, and a later claim of the same key at that depot which survives. The entry holds only what the client had deleted, so discard it.

**Found by:** history 5250.

## How it showed

A conditional batch wrote two keys. Its depot then deleted one, and claimed it anew. Damage took the delete, with the usual alarm, and spared the claim. The batch's values under that key were listed as `deleted`, while its other key showed.

## The cause

The claim displaces the old document, as it must. But only the delete said which values its writer had seen, so the merge lists them as having raced it.

## What is left to try

To list them is the safe side. It may be the promise that a batch stands or falls whole, and `lab/model`, that should allow for a lost delete, as they do for a lost part of the batch.

## The test

`lab/bugs/testdata/lost-delete-lists-part-of-a-batch` is expected to fail.
