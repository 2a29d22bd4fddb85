# A batch stands in part, by a deadline that a renewal has displaced

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two creations of one key, a fast clock that finds one expired, and a renewal at another depot meanwhile. One edit of a batch with a condition is then listed as `expired`, while the rest shows. Nothing is lost.

**Found by:** a tester who attacked the fix for [a value that a renewal showed again](renewal-shows-a-value-that-a-fast-clock-had-cleared.md), in a tale and then on real nodes.

## How it showed

A batch claimed a crane and patched a slot. Another depot shortened the slot's deadline, and renewed it after a depot whose clock was 5 s fast had created it again. The crane stayed held, and the patch was listed.

## The cause

That fix made it. A renewal now keeps the deadline that it displaces, for judging a clearing. The replay goes only by the latest, so the shorter one takes the patch and no longer fells the batch.

## What had been thought before

None has been tried. The replay could be given a notice of each displaced deadline. The earlier fix is kept, since its bug was a wrong answer in the same rare setting.

## The fix

From format 10 on, a clearing that goes by another creation's deadline repeats it, and the replay takes that for a deadline of the cleared incarnation (`internal/crdt/deadline_borrowed.go`). A renewal that displaces such a deadline writes such a clearing. So the batch falls whole. See [journal 361](../361-what-may-come-back.md).

## What it cost

About 14 bytes in such a clearing.

## The test

Its tale is in `lab/sim/testdata/tales`.
