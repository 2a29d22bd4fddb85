# A late renewal in a batch beats a rival batch that had claimed the expired hold

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a hold that is renewed in a batch with a condition, while a depot that has not heard of that claims it in a batch too; one of the two still stands whole, and the other is listed.

## How it showed

The contract says that a renewal which arrives after a rival has claimed the document is quarantined as `expired`. Here the rival was quarantined, as `lost-claim`, and the renewal stood.

## The cause

It came with the fix for [a worse bug](later-claim-on-an-expired-hold-wins.md). A batch has its verdict at its own turn, so it yielded only to a later claim that was sure to stand. A rival batch may yet fall on another key.

## The fix

A batch now [yields to any takeover on trial](renewal-loses-to-a-takeover-that-loses.md), and stands after all if that falls. So a rival batch beats the renewal as a lone claim does, and both cannot lose.

To give the renewal a later turn was rejected on paper. It could then lose its other keys to claims that came after it, even where the takeover had fallen.

## What it cost

See there.

## The test

`TestARenewalInABatchFallsOnlyToATakeoverThatStands` in `internal/crdt`, and `lab/bugs/testdata/renewing-batch-beats-a-batch-that-claimed-the-expired-hold/run` (at `ad775b05`).
