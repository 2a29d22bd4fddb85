# A batch stands in part, by a deadline that a renewal has displaced

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes two creations of one key, a fast clock that finds one expired, and a renewal at another depot meanwhile. One edit of a batch with a condition is then listed as `expired`, while the rest shows. Nothing is lost.

**Found by:** a tester who attacked the fix for [a value that a renewal showed again](renewal-shows-a-value-that-a-fast-clock-had-cleared.md), in a tale and then on real nodes.

## How it showed

A batch claimed a crane and patched a slot. Another depot shortened the slot's deadline, and renewed it after a depot whose clock was 5 s fast had created it again. The crane stayed held, and the patch was listed.

## The cause

That fix made it. A renewal now keeps the deadline that it displaces, for judging a clearing. The replay goes only by the latest, so the shorter one takes the patch and no longer fells the batch.

## The fix

None has been tried. The replay could be given a notice of each displaced deadline. The earlier fix is kept, since its bug was a wrong answer in the same rare setting.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/displaced-deadline-tears-a-batch`, which is expected to fail.
