# An epoch at a sole voter whose clock is ahead deletes every document whose deadline that clock has passed

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes documents with a `ttl`, and a compaction while the clock of the only voter, or most of the clocks that a ballot reads, are far ahead.

## How it showed

A lone depot's clock leapt a year ahead, and it compacted. When the clock was mended, a manifest with 30 days to live was gone, and in no list. The reproduction of [the fast clock](bug-fast-clock-destroys-live-documents.md) only notes this.

## The cause

An epoch's time is its voters' word. A node that has met no witness checks its clock only against the past, so it does not notice a leap ahead.

## The fix

None has been built. Refusing to compact after a leap was rejected on paper: a lone depot whose slow clock had been put right would never compact again.

What is left to try: an epoch with no second clock takes for its time the last epoch's plus what the steady clock has counted since, and puts the rest in its doubt. Documents then expire late after a restart, and never early.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/sole-voter-with-a-fast-clock-expires-live-documents/run`, which is expected to fail.
