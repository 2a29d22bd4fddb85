# A batch stands in part, if a delete of one creation brings back a deadline that the batch had not heard of

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes three creations of one key with different deadlines, and a delete of just one. One edit of a batch with a condition is then listed as `expired`, while the rest shows. Nothing is lost.

**Found by:** a tester who attacked the fix for [a deadline that a delete brings back](delete-of-one-creation-brings-back-a-deadline-that-tears-a-batch.md), in a tale and then on real nodes.

## How it showed

One depot created a slot with no deadline, a second for 4 s, and a third for an hour. The first had heard only of the third when its batch claimed a crane and patched the slot. The third deleted its own creation. The 4 s then governed, and the patch was listed while the crane stayed held.

## The cause

A batch ties itself to the creation that holds its deadline only if its writer knows of an earlier deadline. The build before that fix does the same.

## What had been thought before

None has been tried. The batch could always tie itself to that creation, but it would then fall to deletes that do it no harm.

## The fix

From format 10 on, the replay takes a batch's deadline to hide no earlier one, once the creation that holds it has an End (`Replay.mayLoseItsDeadline`). The batch then falls whole.

## What failed on the way

At first the batch always tied itself to that creation. It then fell to harmless deletes too, which `TestABatchOutlastsTheDeleteOfADeadlineThatItDoesNotNeed` refused.

## What it cost

One more item in the ledger for such a batch. It falls even if that delete loses.

## The test

`TestABatchFallsToTheDeleteOfItsDeadline`, in `internal/crdt`. `lab/bugs/testdata/delete-uncovers-an-unheard-deadline-that-tears-a-batch` stages it on real nodes.
