# A renewal in a batch loses to a claim on the expired hold, which then loses too

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Rare: a hold must be renewed in a conditional batch and edited in another, while a cut-off depot finds it expired and claims it. Both the renewal and that claim are then quarantined, and the hold expires.

## How it showed

One depot renewed a hold in a batch, and another edited it in a batch that claimed something else. A third had seen neither, and took the hold over. Neither of the two rival claims stood (P47).

## The cause

A batch yields to a later takeover before that has had its turn, unless the takeover rests on a claim that the batch does not. Each batch decides this for itself. Here the renewal yields and the other batch does not, and the takeover loses to that one.

## The fix

[The simpler case](bug-renewal-loses-to-a-takeover-that-met-a-final-claim.md) is fixed. For this one nothing has been built. It needs two changes in `Replay.beatsRenewal`.
A batch should go by the verdicts on those of the takeover's dependencies that have had their turns, and watch them. And it should not yield if an earlier batch already stands against the takeover.
To search for that batch would take quadratic time in a backlog, so the ledger needs a list of them. `Replay.isHeldOff` also passes over a defended creation, to which a takeover may lose.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/renewal-loses-to-a-takeover-that-loses/run`, which is expected to fail.
