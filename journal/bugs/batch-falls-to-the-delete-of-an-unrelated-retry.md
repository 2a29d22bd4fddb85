# A batch with a condition is quarantined for a delete that does not take its document

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two depots, out of touch, that retry different entries of one absent key. One deletes what it has restored, while the other edits its own in a batch with a condition. That batch is listed as `lost-claim`; retry it. Nothing is lost.

**Found by:** an audit of the documents against the promises.

## How it showed

`docs/promises.md` gave this as a limit, but P41 says that each entry has a real cause. In the reproduction the batch's document stands, since the delete had not seen it, and the batch is listed all the same.
With puts in place of the retries, the batch stands too.

## The cause

Two retries of one entry are one write, so a delete of either's document ends both. The replay reads no documents. So it fells a batch on a retry's document for a delete that took any retry of that key, unless the batch's record calls that one harmless.
A writer cannot say so of a retry that it has not heard of (`noteHarmlessRetries` in `internal/crdt/retry_twins.go`).

## What failed

The replay was made to compare what the two retries had copied, as it does for claims (`Replay.goesWithATwin`). At first it looked only at the creations that the batch wrote to, and one tale in 25,000 tore a batch. That batch had gone by the deadline of another creation in the same document, which a delete ended as a twin (`TestABatchFallsToTheDeleteOfATwinWhoseDeadlineItWentBy`).

It then looked at all of the document's creations. But a batch does not wait for those, so [its verdict depended on the order of arrival](replicas-disagree-on-a-batch-if-a-retry-arrives-after-it.md). That is worse than this bug, so both changes were undone.

## The fix

From format 10 on, the batch's record says what the retries that created its document had copied: all of them, and not only those that it writes to. The replay compares that with what the deleted retry had copied (`Replay.races`). It needs no other retry to have arrived.

Only a batch that edits a restored document pays, with the changes that its values came from.

## The test

`TestABatchOutlastsTheDeleteOfAnotherEntrysRetry` in `internal/crdt`.
