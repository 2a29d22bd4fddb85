# Five fast clocks of eleven destroy live documents, with every depot in touch

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** A swarm of over nine depots, with a `ttl`, in which a minority was fast by about the same amount and made five of the nine clocks that a ballot samples.

**Found by:** a tester who attacked the fix for [two fast clocks of five](two-fast-clocks-of-five-destroy-live-documents.md), on real nodes.

## How it showed

Five of eleven depots were an hour fast. After two epochs a booking with 30 minutes to live was gone everywhere, and nothing was listed.

## The cause

The proposer scaled the sample up to all the voters, so five of nine readings counted as seven of eleven voters, and overruled the right clocks.

## The fix

In a swarm that is larger than the sample, two readings that are behind a leap always hold the epoch's time back.
A fast minority can still make eight or nine of the nine. For a large swarm with a third fast, that is about one sample in a thousand if every depot answers, and one in seven if only a bare majority does, with all the fast ones among them. It is listed with [what is left](two-fast-clocks-of-five-free-a-live-hold.md).

## What it cost

After a leap in time, two slow clocks among the nine keep the epoch's time back by their error until they are mended. Expired documents stay on the disk for that much longer.

## The test

`TestAFastMinorityThatIsMostOfTheSampleCannotMoveTheEpochsTime` in `internal/protocol/compact`, and `lab/bugs/testdata/five-fast-clocks-of-eleven-destroy-live-documents` (at `ad775b05`).
