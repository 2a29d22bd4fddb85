# Fourteen large writes took over 90 s to spread on a geostationary link, where twenty took 33 s

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot on a slow link that has up to sixteen writes of some hundred kilobytes each to send.

## How it showed

Among 13 simulated depots, one returned with 14 documents of 240 kB. They took 96 s to reach the rest, and it queued 37 MB to send 2.5.

## The cause

A gap was weighed in bytes only if it had more than 16 changes. A shorter one was streamed, so the writer sent every byte to each neighbour itself.

## The fix

A gap travels as one run, which the neighbours share, whenever its changes after the first pass 1 MiB. Counting the first too was tried, and made one large write followed by a small one need a scan of the store, which `TestSpanLongerThanAFrameNeedsNoScan` forbids.

## What it cost

More gaps are closed by runs. A node whose run straddles the next cut cannot fold that epoch, and fetches it.

## The test

`TestAFewLargeWritesConvergeOnAGeostationaryLink` in `internal/replica`, and the reproduction.

## The review

The reproduction holds, and the test fails if a gap again needs 16 changes. On a thinner uplink the same fault came back under 1 MiB, so that bound now shrinks with `--uplink`.
