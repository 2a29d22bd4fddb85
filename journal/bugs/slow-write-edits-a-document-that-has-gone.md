# A slow batch was acknowledged and never showed, if damage or an epoch had taken its document meanwhile

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a batch that was slow enough to be drafted aside, and a repair of the overlay or an epoch that expired its document during that draft.

## How it showed

A review damaged the table that held a peer's document while a put of it was being drafted, and let the repair end without it. The put was then acknowledged, and a read found nothing. The same happened to a put that took a deadline away, when an epoch expired the document first.

## The cause

The draft edits the incarnation that it found. It was logged without asking whether the node still had that.

## The fix

A draft is made again if the overlay has been cut back since it began, or if a new epoch's time is past a deadline that it found (`canLog` in `store/aside.go`). It then finds the document as it is.

A deadline that passes in mid-draft is not reason enough, since a batch that renews many documents would then lose those that it came in time for. If an epoch that is still being agreed takes such a document, the batch's edit has raced the deadline, like one from another depot.

## What it cost

Such a batch takes up to twice as long.

## The test

`TestASlowWriteDoesNotBuildOnWhatDamageHasTakenMeanwhile` and `TestASlowWriteShowsThoughAnEpochHasExpiredItsDocumentMeanwhile` in `internal/storage/store`.
