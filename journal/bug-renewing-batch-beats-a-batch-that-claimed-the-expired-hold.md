# A late renewal in a batch beats a rival batch that had claimed the expired hold

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a hold that is renewed in a batch with a condition, while a depot that has not heard of that claims it in a batch too; one of the two still stands whole, and the other is listed.

## How it showed

The contract says that a renewal which arrives after a rival has claimed the document is quarantined as `expired`. Here the rival was quarantined, as `lost-claim`, and the renewal stood.

## The cause

It came with the fix for [a worse bug](bug-later-claim-on-an-expired-hold-wins.md). A batch has its verdict at its own turn, so it yields only to a later claim that is sure to stand. A rival batch may yet fall on another key.

## The fix

None has been built. Yielding to every rival was rejected on paper: if that then fell, both would lose, and a hold that was renewed in time would expire.

What is left to try: give such a renewal its turn after the claims that take its document over.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/renewing-batch-beats-a-batch-that-claimed-the-expired-hold/run`, which is expected to fail.
