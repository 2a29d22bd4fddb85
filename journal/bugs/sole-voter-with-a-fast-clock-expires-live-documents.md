# An epoch at a sole voter whose clock was ahead deleted every document whose deadline that clock had passed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took documents with a `ttl`, and a compaction while the clock of the only voter, or most of the clocks that a ballot reads, were far ahead.

## How it showed

A lone depot's clock leapt a year ahead, and it compacted. When the clock was mended, a manifest with 30 days to live was gone, and in no list. The reproduction of [the fast clock](fast-clock-destroys-live-documents.md) only notes this.

## The cause

An epoch's time is its voters' word. A node that has met no witness checks its clock only against the past, so it does not notice a leap ahead.

## The fix

A proposer counts the time since the last epoch's on its steady clock. It believes that more has passed only if two clocks agree on the time. Otherwise the epoch's time is the count, and the rest goes into its doubt.
So the fold keeps whatever may still be live, and takes no write for one from the future. The count starts again from the epoch's time at each start, so a clock that leaps while the node is stopped is not believed either.
Reads still go by the node's clock, and the documents show again once it is mended.

Refusing to compact after a leap was rejected on paper: a lone depot whose slow clock had been put right would never compact again.

If most of the clocks that a ballot reads are wrong *and agree with one another*, they are believed. That is just what a swarm sees after a power cut, and there is no other source of the time.
The first epoch's time is the founder's word too. So a lone clock that is ahead at `init`, is mended, and is ahead again at the very next compaction is still believed.

A review read the rule and saw the first test fail without it. It found no case beyond those two.

## What it cost

Space, at a depot that is the whole swarm. Its epochs fall behind by all the time that it has been stopped, or by which its clock was once slow. An expired document reads as absent on time, but stays on the disk for that much longer, and documents written in that time are looked at by each fold.
The lag does not shrink by itself. It ends at the first epoch made while a second depot is in touch, even one with no vote.

## The test

`TestNoClockByItselfTakesAnEpochPastTheTimeThatWasCounted` and `TestTwoClocksThatAgreeMakeUpForTheTimeThatNobodyCounted` in `internal/protocol/compact`.
