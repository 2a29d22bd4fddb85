# A renewal in a batch lost to a claim on the expired hold, though that claim could not stand

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only if a hold is renewed in a conditional batch, while a depot that has also missed a final claim on one of its fields finds it expired and claims it.

## How it showed

A review told that story. Both the renewal and the takeover were quarantined as `lost-claim`, and the hold expired although it had been renewed in time.

## The cause

A batch yields to a later takeover before that has had its turn. It did not look whether the takeover was bound to lose to a claim that already stood.

## The fix

It now checks the takeover against the claims that stand before the batch's own turn, and yields only if it passes them. The fix for [a rarer way](renewal-loses-to-a-takeover-that-loses.md) for both to lose has since replaced that check.

## What it cost

One more walk through a key's claims, for a batch that has raced a takeover.

## The test

`TestABatchYieldsOnlyToATakeoverThatCanStand`, in `internal/crdt`.

A review tried two takeovers, a takeover in a batch, and final renewals, deletes and claims at a third depot. It found nothing new.
