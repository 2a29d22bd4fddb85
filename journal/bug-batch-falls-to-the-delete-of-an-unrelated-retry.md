# A batch with a condition is quarantined for a delete that does not take its document

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two depots, out of touch, that retry different entries of one absent key. One deletes what it has restored, while the other edits its own in a batch with a condition. That batch was listed as `lost-claim`. Nothing was lost.

**Found by:** an audit of the documents against the promises.

## How it showed

`docs/promises.md` gave this as a limit, but P41 says that each entry has a real cause. In the reproduction the batch's document stood, since the delete had not seen it, and the batch was listed all the same.
With puts in place of the retries, the batch stood too.

## The cause

Two retries of one entry are one write, so a delete of either's document ends both. The replay reads no documents. So it felled a batch on a retry's document for a delete that took any retry of that key, unless the batch's record called that one harmless.
A writer cannot say so of a retry that it has not heard of (`noteHarmlessRetries` in `internal/crdt/twins.go`).

## The fix

The replay now compares what the two retries have copied, from their records or from the snapshot (`Replay.mayHaveTwinsIn`). The batch falls only if they share an original.

To spare a batch whose document the delete does end would tear it. But a delete ends that document only through a twin, and twins share an original. We played tales made for this corner, of which 3% tore a batch once the rule was broken on purpose.

## What failed

At first only the creations that the batch wrote to were compared. One tale in 25,000 then tore a batch. It had gone by the deadline of another creation in the same document, which a delete ended as a twin. All of the document's creations now count (`TestABatchFallsToTheDeleteOfATwinWhoseDeadlineItWentBy`).

## What it cost

Builds from before it judge such a batch differently.

## The test

`TestABatchAndTheDeleteOfAnotherEntrysRetryBothStand` in `internal/crdt`. Those beside it require that a twin's delete still tears no batch.
