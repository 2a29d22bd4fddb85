# A batch with a condition stands in part, if the expired document that it takes over had been renewed twice, once together with a newer creation

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes three depots and a key that one creates again for want of a renewal, while both others renew it, one in sight of the new creation and one not. The batch's edit of that key is listed as `expired`, and the rest stands. Nothing is lost.

**Found by:** varying the races that showed [the simpler case](batch-that-takes-over-a-merged-document-stands-in-part.md), which is fixed. No scenario has met it. The kind and rank are model-labelled.

## The cause

The replay keeps only the latest Expiry of each incarnation (`Replay.governing`). Here that is for the old document alone, which the batch ends. The one before it also governs the new creation, on which the batch was made.
A similar history has a renewal govern a second, concurrent creation that its writer never saw.

## What is left to try

The replay could file an Expiry under every incarnation that it lists. But its writer's next one takes its slot, so a depot that had met the first would judge otherwise than one that had not. That was rejected on paper, and nothing else has been tried.

## The test

`lab/bugs/testdata/batch-is-torn-by-a-deadline-that-outlives-the-document-it-takes-over` is expected to fail.
