# Two heuristics of the network, measured alone

**Status:** both are removed. This reverses one part each of [entry 40](40-a-core-with-nothing-to-spare.md) and [entry 47](47-passing-a-run-on.md).

**Summary:** two special cases had been added for good reasons, but neither had been measured alone on a whole rejoin. Waking a link's reader once for each TLS record saved a
little processor and no time. Shedding no links for 45 s after a swap made simulated returns slower at first, and later made no clear difference.

## One wake-up for each TLS record

The socket followed the lengths of TLS records, and told the kernel not to wake the reader until a whole one had come. To measure it, one node on one core fetched a difference of 32 MB from four
others. Each of those sent single packets at 15 Mbit/s, with no delay or loss. The two builds took turns, five times, on a busy shared machine (`8c622c3`).

| | Seconds until the swap | Processor seconds |
|---|---|---|
| with it | 5.3, 5.4, 4.8, 4.9, 4.9 (mean 5.05) | 1.22, 1.35, 1.03, 0.98, 1.03 |
| without | 4.7, 5.4, 5.3, 5.2, 4.9 (mean 5.08) | 1.48, 1.42, 1.28, 1.40, 1.35 |

So it does save processor: a quarter of a second, or under one for each 100 MB. But that is on a core with time to spare, where it does not matter. On a full core, packets pile up before the reader
runs anyway, and entry 40 saw no difference there. For that it made the socket parse TLS, and a mistake in it would hang a link. It went in `c3f6f7c`.

## No shedding after a swap

A hub with over twelve links sheds one every four seconds. Entry 47 saw links being shed just as they began to carry a backlog, and stopped it for 45 s after any swap. We played the main job on 150 whole
replicas, in simulated time, with links thin enough to be the limit (`TIDELINE_SCALE='-depots 150 -link-shrink 100'`, at `f49e17a`).

| Seconds until all have converged | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| each cut off alone, with the pause | 73.7 | 77.8 | 71.4 |
| without | **57.4** | **59.4** | **60.1** |
| cut off together, with the pause | 49.5 | 51.1 | 51.0 |
| without | **41.6** | **41.5** | **42.4** |

Live lag was the same. We had expected no difference, and not a loss. The likely reason is that every link costs reports and heartbeats. Those do not shrink with the links, so this test
overstates their weight; but the pause gained nothing that could make up for them. It went in `f54bb52`.

Snapshots then moved onto the neighbours' own links, where shedding one might cost more. So we put the pause back and ran the first case again, at `7f22022`: 63.8 and 66.7 s with it, and 54.9 and 68.6 s without.
That is no clear difference either way, so it stays out.

## One that stays

Setting BBR anew every eight seconds on a long path was measured alone in [entry 46](46-a-long-path.md), three times, and saved 5 to 8 s of about 75. It has a test, and it stays.
