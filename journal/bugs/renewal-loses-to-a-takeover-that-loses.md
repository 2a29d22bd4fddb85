# A renewal in a batch loses to a claim on the expired hold, which then loses too

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: a hold must be renewed in a conditional batch and edited in another, while a cut-off depot finds it expired and claims it. Both the renewal and that claim are then quarantined, and the hold expires.

## How it showed

One depot renewed a hold in a batch, and another edited it in a batch that claimed something else. A third had seen neither, and took the hold over. Neither of the two rival claims stood (P47).

## The cause

A batch yielded to a later takeover before that had had its turn, unless the takeover rested on a claim that the batch did not. Each batch decided this for itself. Here the renewal yielded and the other batch did not, and the takeover lost to that one.

## The fix

A batch no longer guesses whether a takeover will stand. It yields on trial, and the takeover has its turn. If that falls all the same, it is overturned: the replay goes back, and no batch yields to it again (`crdt/deadline_yield.go`).
Takeovers are overturned one at a time, earliest first, and all trials are held again if anything arrives that could have changed one. So the verdicts do not depend on the order of arrival.

That replaced the guesses that [the simpler case](renewal-loses-to-a-takeover-that-met-a-final-claim.md) and [a slow clock](batch-yields-to-a-takeover-that-it-saw-lose.md) had added. Their tests still pass.

A review gave some 24,000 stories of four depots to a fifth, in three orders and groupings each. The verdicts were always those of a replay that starts afresh.

## What it cost

While a takeover is overturned, a transaction that arrives with an earlier turn has the batches that yielded, and all that builds on them, judged twice more. A takeover that an epoch has refuted needs no trial. No format changed.

A plain delete or deadline could fell a batch that stood only during a trial, and so let the takeover stand after all. That was [a bug of its own](plain-write-reopens-a-trial-and-loses-at-once.md).

## The test

`TestARenewalInABatchFallsOnlyToATakeoverThatStands` and `TestAnOverturnedTakeoverHasAnotherTrial` in `internal/crdt`, and `lab/bugs/testdata/renewal-loses-to-a-takeover-that-loses/run` (at `ad775b05`).
