# A batch with a condition is quarantined for a delete that does not take its document

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes two depots, out of touch, that retry different entries of one absent key. One deletes what it has restored, while the other edits its own in a batch with a condition. That batch is listed as `lost-claim`; retry it. Nothing is lost.

**Found by:** an audit of the documents against the promises.

## How it showed

`docs/promises.md` gave this as a limit, but P41 says that each entry has a real cause. In the reproduction the batch's document stands, since the delete had not seen it, and the batch is listed all the same.
With puts in place of the retries, the batch stands too.

## The cause

Two retries of one entry are one write, so a delete of either's document ends both. The replay reads no documents. So it fells a batch on a retry's document for a delete that took any retry of that key, unless the batch's record calls that one harmless.
A writer cannot say so of a retry that it has not heard of (`noteHarmlessRetries` in `internal/crdt/twins.go`).

## What is left to try

No fix has been tried. Each retry's record says what it has copied, and claims already go by that (`Replay.goesWithATwin`). The rule for batches could compare the two retries in the same way.
It must never spare a batch whose document the delete does end, which would tear it.

## The test

`lab/bugs/testdata/batch-falls-to-the-delete-of-an-unrelated-retry` is expected to fail.
