# The fetch storm

**Status:** its scheduler was replaced by [entry 75](75-one-scheduler.md), which tells the rejoin as it now is. Passing ranges on, and the rule for blame, remain. The old scheduler is at `d43f095`.

**Summary:** when 200 depots want the same new epoch at once, the limit is everyone's uplinks together. So a snapshot is fetched as in BitTorrent: in key ranges, from many sources, with each fetcher passing on the ranges that it has checked.
In simulation 200 fetchers were done in 10.4 s, where the links needed 7.5.

2027-01-04

## The problem
A depot downloads seven times as fast as it uploads. When 200 return at once, each wanting about 30 MB, the limit is everyone's uplinks together; if only five
hold the epoch, those five alone would need 43 minutes to serve 595. And a difference is not a file: its source must compute it, at a few milliseconds a range.

## The design
It is BitTorrent's, less the incentives, with pieces that are computed ([the messages](../docs/formats/transfer.md)). No library fits: ours must run inside the
simulator, and a piece is checked by what it rebuilds, not by its bytes.

- A source admits 16 fetchers and a fetcher takes 12 sources, so places remain even when all are fetching. Every answer names others who want the same snapshot.
- A fetcher admits others before it has even the manifest, so the links are in place when the first pieces come. It passes on the bytes that it received, once they have
  rebuilt to the right hash, and computes nothing for those who were cut off with it.
- Each link's window is sized by delay, since a piece may be 100 bytes or 2 MB, and a round trip 0.1 ms or 1.3 s.
- Transfers are driven by events, never by the tick. On loopback a small rejoin (60 ranges, disk in memory), with starting the node, took 11 ms.

## Measured
In simulated time, with real snapshots: `TIDELINE_STORMS=1 go test ./internal/rejoin -run Storms -v`. Links are `leo`, at the 90% that pacing allows less live sync's share.
To fit in memory, the first three have 1,000 ranges of 5 kB and links a sixth as fast, which stands for 30 MB. One run each. The floor is the slowest of one downlink, all uplinks, and the
holders sending one copy.

| holders, fetchers | floor | median | slowest | bytes ÷ net change |
|---|---|---|---|---|
| 400, 1 | 2.8 s | | 3.7 s | 1.00 |
| 400, 200 | 7.5 s | 9.0 s | 10.4 s | 1.01 |
| 5, 595 | 22.2 s | 26.4 s | 28.5 s | 1.01 |
| 40, 20 empty disks, 141 MB each | 33.8 s | 39.8 s | 42.6 s | 1.07 |
| 40, 20 on `geo`, 5 MB each | 6.2 s | 20.5 s | 21.9 s | 1.06 |

On `geo` the time is round trips: three to be admitted, one for the manifest, three for the windows to open. **The processor is not simulated**, beyond 20 ms a job, nor is TCP's
congestion control. On one real core, rebuilding the ranges may well take longer than fetching them.

## What each idea is worth
Each was removed in turn, at a smaller size. The time is the slowest fetcher's.

| | 200 holders, 100 fetchers (floor 7.5 s) | differences a holder computes | 2 holders, 238 fetchers (floor 22.2 s) |
|---|---|---|---|
| all of it | 10.3 s | 228 | 29.6 s |
| no referrals | 13.1 s | 279 | unfinished after 10 minutes |
| ranges always in random order | 10.3 s | 307 | 29.6 s |
| always from the source's home range | 10.4 s | 227 | 186 s |
| no preference for rare ranges | 10.2 s | 211 | 30.6 s |
| no repeating of overdue requests | 10.2 s | 226 | 29.4 s |
| windows quadruple at first, instead of doubling | 10.0 s | 219 | 29.9 s |

**Having a source serve the same slice to all its fetchers is right only while holders are plentiful.** It then saves a quarter of their computing: less than we hoped,
since fetchers with different sources soon fill in different gaps. With few holders it is ruinous, because 16 fetchers draw the same bytes from the one uplink that has
new ones. So a fetcher starts at the source's home only while at least as many of its sources are complete as not.

Rarest-first is worth only 3% here. Repeating overdue requests is worth nothing among equal, healthy links; it stays because otherwise one silent source costs its 15 s timeout.
Quadrupling was kept: it makes no difference in a storm, and took a lone fetcher from 4.6 s to 3.7 s.

## Whom to blame for a wrong hash
A whole range that fails is its source's fault. A difference may fail because our own base is not what we think, and shunning every source would then stall the
fetch. So the range is asked for whole, elsewhere, and a source is shunned for its differences only if at least three fail, most of its own do, and another source's succeed.
A shun always ends: the only holder may have been unlucky once.

## A thin downlink looks like a stall
Twelve sources sharing 100 kbit/s each take half a minute over one chunk, so all of them passed the stall timeout together and their bytes were thrown away. A fetcher now takes one source
for each 32 KiB/s of its configured downlink, and at least two. A link under about 250 kbit/s needs `--downlink` set.

## A wrong guess: a late piece means a slow source

The endgame asked every idle source for any piece that was half a second late. But a piece may simply be large. With 24 real nodes on 4.8 Mbit/s links, a laggard
received 24.7 MB for a snapshot of 4.1 MB in two ranges; the same case in a test took 5.5 times the bytes. While its source is still sending, a piece is now asked
of at most one other, and not for ten seconds if it is the one arriving. That test now takes under 1.5 times.
