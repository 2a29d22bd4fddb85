# A batch with a condition falls with a delete that only hid a later deadline

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a conditional delete of a document with a `ttl`, another depot's creation of that key, and a batch with a condition that gives the latter a shorter `ttl`. If the delete loses, the batch is listed as `lost-claim`; retry it. Nothing is lost.

**Found by:** a developer, in one of 23,000 tales that were made for retries and batches.

## How it showed

B deleted a document that had twenty minutes to live, on a condition. It then heard of C's creation of the key, and gave that fifteen minutes, in a batch that also claimed a crane. The delete lost, and the batch with it, though the deadline that came back could take nothing of the batch.

## The cause

A deadline that comes back could tear a batch. So the batch rests on whatever keeps each of the key's other documents with a deadline away (`editor.restOnItsAbsence`), however late that deadline is.

## What had been thought before

No fix has been tried. The batch need not rest on a document whose deadlines are all later than its own. But it names only each writer's last such document, and a cache keeps only that one's deadline. The earlier ones are reached through it, and one of those may have had an earlier deadline. To miss that would tear the batch, which is worse.

## The fix

From format 10 on, a deadline makes due what its writer saw deleted for now. So a batch that sets the earliest deadline does not rest on that delete (`editor.mayComeBackHarmlessly`). It still does if the same writer has another such document behind it.

## What it cost

One dependency fewer.

## The test

`TestABatchOutlastsADeleteThatHidALaterDeadline`, in `internal/crdt`.
