# A node showed changes that needed a long judgement, but did not pass them on if their sender had gone

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** No release had it. It came with the fix that took long judgements off the loop.

## How it showed

One depot's claim felled a long chain at a second, and the first was then cut off. The second showed the claim. Its neighbour never got it, and said that it was current, with the crane in other hands.

## The cause

The loop refuses the relay such spans, and applies them in a job. The relay heard of them only when they were offered again.

## The fix

When the job ends, the relay takes the store's clock for those writers, and offers the changes itself.

## What it cost

Neighbours get those changes from a scan of the store, and not from the relay's memory.

## The test

`TestWhatAJobHasJudgedIsPassedOnThoughItsSenderHasGone` in `internal/replica`.
