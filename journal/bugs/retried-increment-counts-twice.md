# An increment that was retried was listed again, and a second retry counted it twice

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen if an increment was retried on the smaller side of a split, while the other side summed it with increments that a removal had taken.

## How it showed

One increment of 4 was retried. When all had met, the counter was 4 and the quarantine listed 4 again. Retrying that made it 8.

## The cause

The retry had recorded the total that it took. Once that had joined the sum, it could not be told from what the removal took, and only the larger amount was kept.

## The fix

The same as for [increments that the delete had seen](quarantine-lists-increments-that-the-delete-saw.md): sightings are now united exactly. The model also checks that no increment both shows and is listed.

A review ran the reproduction again, which held, and tried no variants.

## What it cost

Nothing more.

## The test

`TestSightingsOfDifferentEpochsAreUnitedExactly` in `internal/crdt`.
