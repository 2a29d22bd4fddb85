# One voter's slow clock made the earlier of two other depots' writes win

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a compaction between only two depots, one of which has a slow clock.

## How it showed

A write from 10:10 beat one from 10:50 for good, though both writers' clocks were right.

## The cause

Of two clocks that disagree the epoch took the earlier. The fold then took every honest timestamp since for one from the future, and pulled it back.

## The fix

An epoch also has a *doubt*: how much later it may be, if the later clock is right. It expires documents by the earlier time, and calls a timestamp or a claim too early only by the later.
A document that was spared in that way is looked at again by the next fold, in case the later clock was the wrong one. The model now allows a timestamp to be pulled back only if it is beyond both.

A review ran the reproduction again, and it holds. It tried no variants.

## What it cost

The manifest, a ballot's value and the vote file have one more number. After such an epoch, the next fold reads again the documents that were written since the earlier time.

## The test

`TestAFoldInDoubtLeavesTimestampsForTheNext` in `internal/crdt`, and `TestAnEpochSaysHowMuchLaterItMayBe` in `internal/protocol/compact`.
