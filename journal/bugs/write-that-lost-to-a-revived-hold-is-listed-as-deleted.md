# A write that loses to a hold which had not expired after all is listed as `deleted`

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a wrong clock, a plain write over a hold that seemed to have expired, and an epoch that holds both. Only the entry's reason is wrong.

## How it showed

In two of 9,600 simulated histories, a fold changed an entry's reason from `lost-claim` to `deleted`, though nobody had deleted anything.

## The cause

A document that stood in an epoch, and then loses to a claim, was taken to have been ended by a delete that damage had destroyed. But an epoch may also leave it open whether an older hold has expired, and that hold may come back.

## The fix

It counts as deleted only if the epoch did not hold the winner too.

A review read the fix, and found no fault in it.

## What it cost

Nothing.

## The test

`TestADocumentThatLosesToAPostponedHoldIsListedForThatReason` in `internal/crdt`.
