# A compaction adds the values of an expired creation to a document that several depots had created

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took three depots that were out of touch, each of which created one key with a `ttl`, found it expired and created it again. Some values of the first creations showed only from the next epoch on. Nothing was lost.

**Found by:** a developer, in one of about 4,000 fresh random histories of a slow clock.

## How it showed

When the depots met, two of the three cleared creations stood again, since they had merged with one that had longer to live. The third stayed hidden. After a fold its two values showed too, though a fold must change nothing that a reader sees.

## The cause

The third creation had two clearings. One was void, and had gone by another creation's earlier deadline, which so became this one's too. The other held. The fold had to leave the creation unended, since a deadline was unsure, but it dropped the void clearing.
The creation then went by its own, later deadline. By that it had merged with one more creation, which had longer to live, and so it stood again.

## The fix

A fold that leaves a cleared creation unended keeps its void clearings too, if it goes by a deadline that lies in another.

## What it cost

Such a clearing stays in the snapshot until its creation is ended, or stands again.

## The test

The last case of `TestAClockThatIsMendedInTwoStepsTakesNoValueBeforeItsTime` in `internal/crdt`.
