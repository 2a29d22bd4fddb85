# One batch that loses takes with it later batches that delete or create the same key, if no plain write had replaced its document

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a batch with a condition on one key that deletes another, and loses. A later batch that creates that key again falls too. So do later ones that delete it, once there are over 32 in one epoch, if the key is made by increments or by patches of other fields. They are listed as `lost-claim`. Put the key with no condition, outside the batch.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

A worker added to `job` and then deleted it in a batch, sixty times. A rival for one receipt felled 27 later batches.

## The cause

If the delete falls its document is back, and a later batch would not do what it said. So that rests on the delete (`editor.dependOnDeletes` and `editor.endsToRestOn`).

## What failed

We let each batch end every earlier document itself, and rest on none. Of the sixty, only the one with a rival then fell. But 120 batches wrote 7,260 entries and 424 kB, against 1,269 and 86 kB, and that grows with the square of the jobs. So it was left out.

We then let a batch's delete uphold its depot's earlier ones: the merge restates their fallen Ends as part of the last that stands, and the batch rests on none (`journal/patches/batches-fall-with-an-earlier-delete-of-their-key.patch`).
Of the sixty, only the one with a rival fell, and no batch wrote more. But it broke two other things, and does nothing for a batch that creates the key:

- The replay never sees a restated End. A third depot's batch that had patched the first document stood, while its part on that key did not show. A torn batch is worse than this bug.
- The cache leaves out Ends that the rule needs, so a write to a cached document differed from one to the whole.

## What is left to try

[The case of plain puts](one-lost-batch-fells-all-later-ones-that-delete-its-key.md) was fixed by ending for good what they had replaced. That cannot be done for values which only provisional writes have taken.
A batch could say what it does to the hidden document, as a plain write now does. It would have to say so of every one, so this needs one End for a range of a writer's documents.
Or a batch could end the last sixteen documents, and need any one of the last sixteen batches to stand. That is linear, and only sixteen losses in a row would fell it. The replay has no such kind of dependency yet.

Neither was built beyond that patch. The second is no cure: two depots that ran the same twenty jobs lose sixteen in a row, and every later batch then falls as now.
The first needs the fallen Ends' causal contexts, which a fold drops, and the replay would have to find the batches that race Ends which nobody wrote.

## The test

`lab/bugs/testdata/batches-fall-with-an-earlier-delete-of-their-key` is expected to fail.
