# The return on 600 nodes, after the collapse

2027-01-10

**Status:** measured at `ad90c811`, one run of each. **`scatter`'s audit is not whole.**

**Summary:** **`scatter` missed every target of time, and 14 of its 600 nodes could not be audited in full,** since they still refused to list their superseded values seven minutes after the homecoming.
It did not collapse. Half, 90% and all took 79, 94 and 167 s, where they took 118, 172 and 269. Every request of the load was answered, all 600 ended with one digest, and no loss was found.
[`freight`](1072-freight-on-600-nodes-again.md) ran next, on the same machines.

## The question

This was written before the runs.

[The last run](910-the-return-on-600-and-1000-nodes.md) of `scatter` collapsed, and had no audit. Since then two dear mechanisms [are off](961-where-a-stayers-core-went.md), a node that lags keeps its sources, live traffic costs less, and a failed table [no longer sends all runs row by row](1020-runs-that-went-row-by-row.md).
Each was measured on at most a few dozen nodes. One machine cannot show:

1. whether 600 real writers now carry `scatter` through its return, with every request answered and **a clean audit**;
2. how long that return takes, and which step holds it (269 s, and 186 before that; the limit is 32, and the target 60);
3. whether all can fold the compaction that follows it, with 600 writing (187 s, and then never; the target is 60);
4. whether `freight` has lost its slow third (68 s on 600; the limit is 10, and the target 20);
5. if there is time, how soon `freight` is level when it heals late, and a third of the returning nodes are killed (the target is 10 s after the last restart).

## The run

The seed was new. Each of 120 eight-core virtual machines had five nodes, on a core each, behind imitation `leo` links. No machine was replaced or left out. The import was made at `40d254d4`.

    lab/bench/on-each-machine … 120 … 61081 … --depots 600 --condense --cpus 4,3,2,1,0 --share-packs --profile --margin 10s --patience 10m --moment 0.5 \
        --workload scatter --compact-after 90s --deadline 43m --wind-up 9m

**We began at `bcb759e6`, and started again after seven minutes,** on learning of [the stragglers](1000-a-swarm-that-lags-everywhere.md#what-changed). That try was still in its played hours. So this run does not say which of the mends prevented a collapse.

**These were other machines again, and no older build ran on them.** They were probably better than the last: the heal came after 881 s, where it took 1,226. The hypervisor withheld 1% of a node's core in the return, and some machines were 2.5 times as slow as the median.
Two ordinary nodes were profiled from the heal on, and so were late ones.

**`--slices 10` is kinder than the play of [journal 790](790-shared-keys-and-claims-on-600-nodes.md),** in which all the values of the last stretch raced. So only the second and third columns below compare fairly.
The heal came after 10 s of live writes, and 87 more during a compaction. An early compaction ended 61 s before it.

**How it was counted.** The limit is the compressed net change that each depot missed, at most 73.0 MB, over all the uplinks together. The tables are [the benchmark's own](651-a-run-that-explains-itself.md), and the steps are from all 600 logs.
Computing and sending overlap. A second counts as waiting if the node filled neither its core nor its link.

| Seconds after the heal: half, 90%, last | `879aa572` | `525868cd` | `ad90c811` | Target |
|---|---|---|---|---|
| **Every node has everything** | 105.8, 107.6, 185.6 | 117.6, 171.6, 268.6 | 79.1, **94.3, 167.2** | 50 for 90%; 60 |
| **The limit** | 31.7 | 31.7 | 31.6 | |
| Returning nodes have everything | 105.3, 106.2, 116.4 | 115.2, 116.9, 165.0 | 86.4, 103.4, 167.2 | |
| Nodes that stayed have everything | 106.0, 110.9, 185.6 | 130.0, 178.9, 268.6 | 78.1, 86.2, 126.3 | |
| **Up to the 90%:** returned; stayed | | | | |
| computing | 58%; 78% | 75%; 95% | 86%; 87% | |
| sending | 67%; 78% | 63%; 57% | 68%; 72% | |
| blocked on the disk | 2%; 1% | 1%; 0% | 1%; 1% | |
| waiting, mostly for the epoch; for others' writes | 33%; 20% | 29%; 6% | 14%; 8% | |
| The core of a node that stayed, just before the heal | 55% | 64% | **50%** | 40% |
| A read: typical, slowest 1%, ms | 4.4, 100 | 6.4, 89 | 4.1, 49 | |
| A write, likewise | 10, 269 | 15, 975 | 8.3, **123** | 15 at p99 |
| A read; a write, p99.9 in the worst phase, ms | 1,199; 1,858 | 587; 245,000 | **144; 601** | 50 |
| From a write until it is visible, p99, s: in the return, after it | 24, 54 | 126, 379 | **14, 27** | 5 |
| Writers paused by a swap, ms | 17 | 4.2 | **6.9** | 5 |
| Peak memory, MiB | 2,199 | 2,488 | 2,160 | |
| Breaches of `keeps-serving` | none | 62,754 | none | none |
| The compaction after the return, s | 187 | not committed after 205 | **133** | 60 |
| Audit | clean | none | **586 of 600 in full;** no breach | |

The median is 2.5 times the limit, and the last node 5.3.

## The audit

**The run ended as unsound, with exit code 1.** This is what was checked, after 120 million writes.

| | |
|---|---|
| Digests | All 600 had the same, by their records. The report counts only the 586 |
| Each node's own documents, and the sums of their counters | Right at all 600 |
| Traced documents | 1,955, with 7,582 beaten values, and no breach. What the 14 should have listed is not judged |
| Lists of superseded values | Read at 586. **The other 14 answered 503** |

**Those 14 are exactly the nodes whose search for their dropped values disagreed with the fold's tally.** All had stayed. The search ahead failed at each, and the search at the swap then found one or two too many of about 12,000 at thirteen, and 17% too few at one.
Last time 75 failed ahead, and 43 of those found too few at the swap, so [the mend](960-why-43-depots-found-too-few-dropped-values.md) took most of that.
By the code, a depot finds one too many if it lacks the write that replaced its value, which `store/dropped_surplus.go` allows for. That would fail both searches. We have not confirmed it, nor found why the fourteenth failed ahead.

Also by the code, any difference has the depot's list refused until the leading custodian of every shard has stood in for it, and this fold had 123 shards. That is the safe answer, but it was still being given about 420 s after the swap, and 100 s after the load had stopped.
The audit asks once, and does not keep the refusal's text. **So we do not know when those lists would have answered, or whether they would have been whole.** A try on ten real nodes did not stage it. [Journal 1110](1110-why-14-lists-were-refused.md) has since found a cause.

## The homecoming

| Seconds after the heal: half, 90%, last | `879aa572` | `525868cd` | `ad90c811` |
|---|---|---|---|
| Backlogs are offered | 2.2, 3.4, 7.6 | 1.6, 2.9, 4.4 | 1.5, 2.6, 3.7 |
| It is called | 5.8 | 2.0 | 3.4, with 123 shards and 368 workers |
| Bundles are sealed | 9.3, 10.1, 13.8 (3.7 MB) | 7.2, 9.9, 15.0 (4.3 MB) | 6.4, 8.7, 15.4 (2.4 MB) |
| … are handed in | 19.2, 21.6, 25.3 | 13.1, 15.0, 19.4 | 10.4, 12.3, 18.1 |
| It is drafted | 26.0 | 21.1 | 18.5 |
| A worker has its first shard | | 32.0, 39.5, 50.9 | 26.0, 30.5, 43.8 |
| The shards are joined; confirmed | 51.9 | 43.2; 62.8 | 32.0; 49.9 |
| Returning nodes that have the parent by the join | about half (131 MB) | 142 (80.5 MB) | 8 (87 MB); the rest turned |
| Returning nodes have the candidate | 87.3, 93.8, 114.2 | 76.6, 89.5, 107.7 | 72.9, 80.6, 126.7 (52 MB) |
| Nodes that stayed have it | 93.4, 109.1, 183.0 | 122.8, 174.6, 267.7 | 72.0, 84.1, 123.4 (51 MB) |
| It is committed | 103.2 | 112.4 | 75.2 |
| Nodes that stayed have swapped | 105.6, 110.4, 184.7 | 129.7, 178.3, 268.2 | 77.7, 86.0, 125.4 |
| Returning nodes have swapped | | 114.9, 116.0, 164.2 | 85.8, 102.9, **166.7** |

| Seconds | The step | Uplinks: stayed, returned | Cores, likewise |
|---|---|--:|--:|
| 2 to 18 | the hand-in, beside the parent's difference | 90%, 86% | 81%, 83% |
| 18 to 32 | shards and the join | 60%, 62% | 94%, 73% |
| 32 to 60 | the candidate spreads | 85%, 83% | 86%, 92% |
| 60 to 76 | its last ranges, and the quorum | 68%, 59% | 81%, 93% |
| 76 to 130 | swaps, and catching up | 43%, 43% | 90%, 91% |
| 167 to 215 | all 600 write | 41%, 42% | 80%, 75% |
| 262 to 335 | the next compaction, to its commit | 54%, 57% | 91%, 89% |

**The candidate's spread held the return: 43 s from the join to the commit,** where it took 69. A stayer's fetch took 40 s at the median, where it took 79.

**Why the last were last.** Two took over 135 s. Both had returned, and were on *one slower machine,* which took 1.7 times as long as the median and lost a tenth of its cores. Its other three nodes were late too.
The very last fetched for 94 s, and **then spent 40 s on finding its own dropped values** before it could swap. That step took a returning node 9.7 s at the median and 23 at the 90%, and a stayer 0.9.
So the returning nodes are now the later group. At the last two, that search was mostly the reading of kept runs.

| Share of the core | An ordinary stayer | | | | The last two nodes |
|---|--:|--:|--:|--:|--:|
| seconds after the heal | 0 to 41 | 42 to 62 | 105 to 167 | 210 to 251 | 121 to 163 |
| all that the profile saw | 86% | 84% | 73% | 63% | 84% |
| the loop, mostly for live changes | 21% | 24% | 38% | 29% | 5% |
| clients, and the benchmark's polls | 21% | 19% | 19% | 19% | 25% |
| making differences | 15% | 1% | | | |
| folding shards | 4% | | | | |
| rebuilding the candidate | 3% | 27% | | | |
| searching for dropped values | 11% | 3% | | | **42%** |
| reading kept runs, within those | 2% | 1% | | | **37%** |

## After the return

| The median stayer's lag at its worst writer, from second | 60 | 120 | 150 | 180 | 210 | 360 |
|---|--:|--:|--:|--:|--:|--:|
| `525868cd`, s | 32 | 78 | 87 | 73 | 78 | 148 |
| `ad90c811`, s | 3.0 | 3.6 | 2.9 | 2.5 | 2.5 | 3.4 |

A stayer sent 7 MB of runs in the return's 167 s, where it sent 51 in 269. **But there were always some nodes that lagged.** At each of those times from 120 s on, 15 to 101 of the 400 stayers were not current, and the worst lagged by 32 to 128 s. The last writes took 51 s to spread once the load had stopped.

The compaction after the return was shared out among 468 workers after 14 s, joined after 25, and committed after 69. Only 74 nodes folded it, and 526 fetched its 20 MB, in 36 s at the median. Nine in ten had swapped after 78 s, and the last was again on the slow machine.

## What stands in the way

| | The machines were | So |
|---|---|---|
| A whole audit | | find what the custodians wait for, and spare a depot that has only found too many. Have the audit keep a refusal's text, and say how long it lasts |
| Up to the join, at 32 s | sending until 18 s, and then folding with full cores | returning nodes spend those uplinks on a parent that only 8 of them finish |
| From there to the commit, at 75 s | sending: 52 MB for each of 600 are 28 s of every uplink, beside live sync, which takes a quarter | a join at 32 s leaves no way to reach 60. The candidate must be smaller, or spread before the join |
| From the commit to the 90%, and the tail | busy: returning nodes search for their dropped values | gather a returning node's suspects before any run arrives, as a stayer does at the draft |
| With all 600 writing | busy, at 75 to 80% on average | a machine that is twice as slow cannot keep up. Only cheaper live changes help |

## What the runs cost

854 core-hours: 45 to import and start, 124 for the try that we gave up, about 390 for `scatter`, 105 for [the fleet](1071-a-fleet-of-3000-sites.md), and 190 for both heals of `freight`.
