# A value that its own depot had written over showed again at other depots, once that depot sifted its backlog

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** No release had it. A depot wrote a field, was cut off within the same epoch, wrote the field again, and lost that second write to another depot's.

## How it showed

In a simulated history with no damage, a depot sent `a: v133`, was cut off, and wrote `a: v205`. Another depot's later value beat that, and was then removed.
The first depot came back and sifted `v205` out of its backlog. A depot that held `v133` then showed it again, while the writer showed no such field.

## The cause

It came with the fix for [a write lost with a replaced disk](replaced-disk-loses-a-shared-write.md), which made a sift begin after the last change that had been sent.
But a writer's later value replaces its earlier one only by taking its slot. The run left the later one out, and the sift no longer spanned the earlier one, so nothing replaced that.

## The fix

A sift again spans all of its writer's changes beyond the cut. It lists the sent values that the writer still has as kept, whether or not they are beaten. So of the sent values it takes only those that have been written over.

## What it cost

A sift is longer by about a byte for each value that was sent since the cut. No format changed.

## The test

`TestASiftDoesNotBringBackASentValueThatWasWrittenOver`, in `internal/storage/store`. The history that first showed it passes with the fix.
As a trial, the random histories of `TestASiftMeansWhatRemovalsWould` were played with some changes noted as sent. Of 300, 2 failed without the fix, and none with it.

A review wrote over a sent value in 72 ways: plain writes, batches, claims, request ids, objects and numbers, with and without an epoch between. The depots always agreed.
