# The homecoming on many nodes

**Status:** on by default since [journal 305](305-the-homecoming-by-default.md), which times it against runs. No run has ended by a homecoming at full size.

**Summary:** the homecoming had run on 18 nodes, and lost ([journal 216](216-the-homecoming.md)). On hundreds, its handshakes, its gossip and its leader's load proved harmless, and the candidate spreads at 95% of all the uplinks.
The time went in waits: returners that gave up on a healthy call, slices that yielded to differences, one stalled link, a rival ballot, and a manifest that was crowded out. It is now called only where it should win.

## Questions that one machine cannot answer

1. Does a homecoming end at all on 600 real nodes, and which step takes the time when neither bytes nor folds do? One machine runs 60 nodes, where a returner dials 8 folders and gossip is fresh.
2. With backlogs of the real size, a core for each node and links that are full, how near to the uplinks' limit does a candidate spread when only the folders have it? On one machine 60 nodes share 24 cores, and each is within two hops of every folder.
3. Do a split, a region, and flapping links with kills each end by a homecoming, with backlogs of the real size? Each takes 48 nodes, which is more than the cores to hand.

The machines had eight cores each, up to twice as slow as usual, and the hypervisor withheld up to two thirds of them. Each figure is one run of `scatter`, and the benchmark called every run that ended saturated.

## The answers

Seconds after the heal. On links that are scaled down a bundle keeps its real size, so the hand-in takes five or six times as long as it would at full size.

| Nodes, scale, links | Outage | Call | Draft | Joined | Fetched | Last swap | |
|---|---|--:|--:|--:|--:|--:|---|
| 600, 0.02, full; a sixth of a core each | alone | 4 | 18 | 40 | 96 for two thirds | | the returners gave up at 25 s, and their runs swamped the cores |
| 120, 0.2, 0.2 | alone | 11 | 53 | 65 | 137 | 149 | sound. The candidate's difference was 16 MB, twice the model's, largely because played hours then had too many races |
| 48, 0.08, 0.16 | alone, stopped | 8 | 45 | 53 | 70 | 74 | sound |
| | together | 7 | 66 | 75 | 96 | 104 | one bundle by proxy. The audit halted at a list that answered 503 |
| | split | 6 | | | | | still handing in at 56 s, when we gave the machines back |
| | flap, kill | | | | | 93 | sound, by runs: its 16 returners are just the threshold, and never all offered at once |

A first run on 600 nodes showed nothing, since we gave the machines back before its heal.

## What was changed

None of these was timed by itself. The cost is what the step took in those runs.

| Cost | Cause | Change |
|---|---|---|
| the whole homecoming | A returner's patience went by the size of the backlogs, and ran out in mid-call | It waits for as long as the call is alive. The leader gives up if a step stands still, and stops its pulse if the vote does |
| a hand-in of 15 s, where the links needed 10 | Differences took the uplink's credit first. And the transport paces bulk links but not live ones, so a slice got one frame a second | Slices may overdraw the credit, and the transport lets them through |
| 14 s | One link of one returner stalled | A slice that is overdue goes to a second folder too |
| 4 s | A third being away suspends one seat. The term that gave it back came just before the call | That term waits 8 s, and its owner may turn it into the homecoming |
| a second hand-in | A returner that restarted asked for its seat, and outbid the leader | No node opens a first ballot while a call is alive |
| 12 s with idle links | Each node guessed at ranges before it had the manifest, and both came from the leader's uplink | It asks for the manifest alone |
| 4 s for each of two readings; about 15 s at full size | In a split, a depot's own rows are one in 300 of its overlay | They come from the own-writes log |
| not seen; 1,280 flooded searches, by reading | A shard's folders asked one another for their spools through `ask` | They use the links that they have |

The folders and the leader now dial at the call, which saves six round trips. Returners take turns at a shard's folders, and there may be 100 shards.

## At full size

One run on 600 machines had no homecoming, and was stopped unconverged. An early compaction had been proposed 79 s before the heal, and was still not committed 130 s after it: its folds took 57 s at the median, and the slowest over 200.
All 200 returners offered, nine in ten within 6 s. They heard nothing of that ballot, gave up after 15 s, and sent runs. The parent's difference was 71 MB, and took 35 s at the median and 77 at worst.

Now the nodes on the parent tell them that a ballot is getting on. Once it has its quorum it is committed within about 2 s, and only voters that had accepted it, or are known to have swapped, are named as folders.
That has been tried only in the simulator. Such a return still takes the rest of that compaction, and then the homecoming, so it will miss its minute. A ballot that has named no hash could be outbid instead, which is not built.

## When it is called

Each returner works out what share of a homecoming its own backlog is worth, so that nodes with different links agree on the sum.

| The offers must have | Because |
|---|---|
| 16 returners, and so 32 voters | A row crosses five links, and a difference then crosses every one. Among 18 depots that lost |
| three rows for each document | The gain is what the fold removes. `freight` has 0.9, or 2.6 in a split, and `scatter` has 14 |
| rows for 15 s of the uplink, as runs | The steps before the fetch take about that |
| rows for 40 round trips | On a geostationary path the steps took 50 s for a handful of rows, and 8 histories of 900 missed their minute |
| an outage of 45 s | Overloaded depots lost their majority for a moment, and called one though nobody had left |

The numbers are reasoned from those runs, and we have not measured where the two ways cross.

## Not built

| Option | Why |
|---|---|
| Passing a slice along a chain of folders | It evens their load, but adds four hops, and one thin folder holds up those after it |
| Spreading a shard's ranges before the join | It would save about 5 s, but a range has no name until there is a manifest |
| Deleting sifts | They serve every return that is under the threshold |

A depot on a thin link may still lead or fold, and a hub with many cores gets no more shards than another.
