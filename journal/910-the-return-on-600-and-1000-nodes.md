# The return on 600 and 1,000 nodes

2027-01-10

**Status:** measured at `525868cd`, one run of each. **`scatter` has no audit.** [Two](961-where-a-stayers-core-went.md) [mends](960-why-43-depots-found-too-few-dropped-values.md) followed it. [The next run](1070-the-return-on-600-nodes-after-the-collapse.md) had those and more, and did not collapse.

**Summary:** **`scatter` got worse, and then collapsed.** Half, 90% and all of 600 nodes took 118, 172 and 269 s, where they took 106, 108 and 186. The swarm then fell ever further behind, writes waited for minutes, and we stopped it.
The homecoming's early steps were quicker, but the nodes that stayed had no processor left for its candidate.
`freight` on 1,000 nodes had a clean audit. Half took 19.8 s, where they took 34.5, but a third of the returning nodes took a slow path, and the last took 65. **Every target was missed.**

## The question

This was written before the runs.

Since [the last run](790-shared-keys-and-claims-on-600-nodes.md), a homecoming joins its shards sooner and lets returning nodes vote, differences [leave out the tail](831-differences-that-use-the-tail.md), pins [no longer empty the relay's tail](850-pins-that-emptied-the-tail.md), and returning nodes [carry runs](852-carrying-runs.md) before their swap.
Those have run on at most 60 real nodes, which have few writers and even cores. One machine cannot show:

1. how long `freight` takes on 1,000 nodes, which have not run since `43885fbd` (70.4 s; the limit is 10, and the target 25);
2. how long `scatter`'s return now takes on 600, and which step holds it (186 s; the limit is 32, and the target 60);
3. whether all can fold the compaction that follows it, with 600 writing (187 s; the target is 60);
4. whether the audits are still clean.

## The runs

The seed was new. Each eight-core virtual machine had five nodes, on a core each, behind imitation `leo` links. No machine was replaced or left out. The imports were made at `fcf8f41f`, five commits earlier.

    lab/bench/on-each-machine … 120 … 78469 … --condense --cpus 4,3,2,1,0 --share-packs --profile --margin 10s --patience 10m --moment 0.5 \
        --depots 600 --workload scatter --compact-after 90s --deadline 34m
        # then, with 80 more machines: --depots 1000 --workload freight --deadline 11m --wind-up 90s

**These were other machines again, and no older build ran on them.** The hypervisor withheld only about 1% of a node's core in the returns, where it took 6 to 10% last time. Some machines were still 2.5 times as slow as the median.
From the heal on we profiled two ordinary nodes, a stayer on any machine that lost a quarter of its cores, and up to two late nodes on a machine. That costs those nodes a little.

**How it was counted.** The limit is the compressed net change that each depot missed, over all the uplinks together. For `scatter` that is 73.1 MB for each of 200 and 52.5 for each of 400, or 31.7 s.
The run's own report says 13.0 s, since it lacks the second figure. We worked that out afterwards with the same function, and have not found why it was not noted.
The tables are [the benchmark's own](651-a-run-that-explains-itself.md), and the steps are from all the logs. Computing and sending overlap. A second counts as waiting if the node filled neither its core nor its link.

## `scatter` on 600 nodes

**The benchmark changed what this heal starts from.** It now plays the last stretch [in ten slices](830-why-the-parents-difference-doubled.md), so far fewer values race.
The parent's fall from 131 MB to 80 is therefore the benchmark's gain and not the product's, and so, most likely, is the fall in lists from 50 MB to 2.7. The hand-in shares the uplinks with the parent, so part of its gain may be too.
The early compaction also came sooner, after about six slices. That is most likely why the candidate had 53 MB in place of 45.

| Seconds after the heal: half, 90%, last | `879aa572` | `525868cd` | Target |
|---|---|---|---|
| **Every node has everything** | 105.8, 107.6, 185.6 | **117.6, 171.6, 268.6** | 50 for 90%; 60 |
| **The limit** | 31.7 | 31.7 | |
| Returning nodes have everything | 105.3, 106.2, 116.4 | 115.2, 116.9, 165.0 | |
| Nodes that stayed have everything | 106.0, 110.9, 185.6 | **130.0, 178.9, 268.6** | |
| **Up to the 90%:** returned; stayed | | | |
| computing | 58%; 78% | 75%; **95%** | |
| sending | 67%; 78% | 63%; 57% | |
| blocked on the disk | 2%; 1% | 1%; 0% | |
| waiting, nearly all for the homecoming's epoch | 33%; 20% | 29%; 6% | |
| The core of a node that stayed, just before the heal | 55% | **64%** | 40% |
| A read: typical, slowest 1%, ms | 4.4, 100 | 6.4, 89 | |
| A write, likewise | 10, 269 | 15, **975** | 15 at p99 |
| A read; a write, p99.9 in the worst phase, ms | 1,199; 1,858 | **587; 245,000** | 50 |
| From a write until it is visible, p99, s: in the return, after it | 24, 54 | **126, 379** | 5 |
| Writers paused by a swap, ms | 17 | 4.2 | 5 |
| Peak memory, MiB | 2,199 | 2,488 | |
| Breaches of `keeps-serving` | none | **62,754** | none |
| The compaction after the return, s | 187 | **not committed after 205** | 60 |
| Audit | clean | **none: 6 of 600 nodes, and no traced document** | |

The median is 3.7 times the limit, and the last node 8.5. The heal came after 10 s of live writes, and 92 more during a compaction.

### The homecoming

| Seconds after the heal: half, 90%, last | `879aa572` | `525868cd` |
|---|---|---|
| Backlogs are offered | 2.2, 3.4, 7.6 | 1.6, 2.9, 4.4 |
| It is called | 5.8, with 80 shards | 2.0, with 121 shards and 363 folders |
| Bundles are sealed | 9.3, 10.1, 13.8 (3.7 MB) | 7.2, 9.9, 15.0 (4.3 MB) |
| … are handed in | 19.2, 21.6, 25.3 | 13.1, 15.0, 19.4 |
| It is drafted | 26.0 | 21.1 |
| A folder has its first shard | | 32.0, 39.5, 50.9 |
| The shards are joined | 51.9 | **43.2** |
| … and confirmed | | 62.8 |
| Meanwhile, returning nodes have the parent | 52.3, 61.8, 79.2 (131 MB) | 142 of 200 by the join (80.5 MB); the rest turned |
| Returning nodes have the candidate | 87.3, 93.8, 114.2 (45.5 MB) | 76.6, 89.5, 107.7 (53.4 MB) |
| Nodes that stayed have it | 93.4, 109.1, 183.0 (45 MB) | **122.8, 174.6, 267.7** (45.3 MB) |
| It is committed | 103.2 | **112.4** |
| Nodes that stayed have swapped | 105.6, 110.4, 184.7 | 129.7, 178.3, 268.2 |

| Seconds | The step | Uplinks: stayed, returned | Cores, likewise |
|---|---|--:|--:|
| 2 to 21 | the hand-in, beside the parent's difference | 86%, 89% | 87%, 81% |
| 21 to 43 | shards and the join | 49%, 42% | 86%, 59% |
| 43 to 77 | the candidate spreads | 64%, 74% | 94%, 83% |
| 77 to 113 | a quorum is awaited | 52%, 33% | **98%,** 44% |
| 113 to 269 | the other stayers fetch; runs are traded | 40%, 57% | **99%, 97%** |
| 269 to 565 | the collapse | 26%, 33% | **99%, 99%** |

- **The stayers' fetch held the return: 79 s at the median, and 224 at worst.** A returning node fetched more bytes in 33 s. The cores were full and the uplinks half idle, the reverse of last time.
- Stayers took 830 ranges [by their tails](831-differences-that-use-the-tail.md) at the median, and none failed. That saved 8 MB.
- All 200 returning nodes accepted as absentees. The commit still needed 101 stayers, and came 69 s after the join.
- The join came 22 s after the draft, where it took 26. A folder's first shard took 8 s at the median, and 26 at worst.
- Of the 400 stayers, 399 put off live changes, half of them by 60 s. All went stale, and 257 had to hand in their own changes after the commit.
- **At 43 stayers the search for dropped values found 12 to 21% too few,** and took up to 42 s. Last time none did. [Journal 960](960-why-43-depots-found-too-few-dropped-values.md) has the cause, and why custodians should list the rest. With no audit, this run does not show that they did.

**Why the last were last.** The last five had all stayed, and computed for 99% of the time from 118 s on, with uplinks 19 to 37% used. Four were on *slower machines,* by 1.6 to 2.5 times.
The very last was on one that measured as ordinary at the start, but that the played hours often waited for. It spent 224 s on its fetch.

| Share of the core | An ordinary stayer | | | | The last node |
|---|--:|--:|--:|--:|--:|
| seconds after the heal | 0 to 41 | 42 to 104 | 126 to 188 | 315 to 419 | 115 to 156 |
| all that the profile saw | 86% | 91% | 92% | 92% | 92% |
| the loop, mostly for live changes | 30% | 24% | 27% | 22% | 26% |
| clients, and the benchmark's polls | 19% | 16% | 21% | **37%** | 31% |
| making differences | 11% | | | | |
| folding shards | 9% | | | | |
| rebuilding the candidate | | **29%** | | | 7% |
| … of that, searching the tail | | **18%** | | | |
| looking ahead to the swap | | 10% | | | 8% |
| scanning for neighbours' runs | | | 15% | 8% | |
| rewriting and merging the overlay's tables | | | 8% | 10% | 6% |

A blank is a share that was small, or was not looked at. So **the last node gave its fetch 7% of its core.** [Journal 961](961-where-a-stayers-core-went.md) reads these profiles further.

### The collapse

All 600 had what was written before the heal, but they never caught up with the live load. The cores stayed at 99% while the uplinks emptied. Up to 269 s a stayer sent 51 MB of runs, and a returning node 101.

- The longest wait grew from 16 s at a stayer and 60 at a returning node, to 294 and 371. From 270 s on, 254 stayers said that they were offline, 1,160 times in all.
- The next compaction was proposed at 363 s. No node logged a fold of it. So **whether pins no longer spoil its cut is not answered.**
- We stopped the load at 568 s, a minute before the deadline would have. Eighty seconds later 404 nodes still had to be left out, for lacking last writes or having theirs lacked. Of the other 196, all but six ran out of time.
- **So this run shows neither a loss nor that there was none,** and not whether the swarm would have recovered with its load off. No read broke a rule, and no node exited. A longer `--wind-up` might have given an audit.

This is what [`507aa630`](650-where-the-time-goes.md) did, and `879aa572` did not. We have not separated the causes.

### Compactions before the heal

The one under load took 92 s, with 400 writing. But an early one was under way as it began, and took the first 33. Its own fold was small again: 7.8, 12.0 and 21.7 s, while 69 nodes fetched it and 18 could not fold its cut.
The early one in the last stretch had no live load. It took 63 s to its commit, and 118 of the 400 fetched it.

## `freight` on 1,000 nodes

| Seconds after the heal: half, 90%, last | [1,000 at `43885fbd`](350-a-thousand-nodes.md) | 600 at `879aa572` | 1,000 at `525868cd` | Target |
|---|---|---|---|---|
| **Every node has everything** | 34.5, not noted, 70.4 | 20.4, 21.2, 67.8 | 19.8, **37.6, 65.0** | 25 |
| **The limit** | 10.3 | 10.1 | 10.4 | |
| Returning nodes find a neighbour | | 0.5, 0.8, 1.3 | 0.5, 0.7, 1.3 | |
| … have an offer | | 1.6, 2.4, 3.6 | 1.9, 2.8, 4.7 | |
| … have fetched and rebuilt the epoch | 9.9, not noted, 29.0 | 8.0, 10.9, 19.2 | 11.9, 15.2, 20.4 | |
| … have everything | | 20.1, 23.3, 67.8 | 22.6, **47.9,** 65.0 | |
| Nodes that stayed have everything | | 20.5, 21.1, 32.2 | 19.6, 20.8, 48.2 | |
| **Up to the 90%:** returned; stayed | | | | |
| computing | | 73%; 76% | 85%; 82% | |
| sending | | 65%; 83% | 51%; 57% | |
| blocked on the disk | | 2%; 2% | 1%; 1% | |
| waiting | | 33%; 12% | 16%; 25% | |
| … of that, with nothing left to get | | | 10%; 22% | |
| The core of a node that stayed, just before the heal | 37% | 36% | **50%** | 20% |
| A read: typical, slowest 1%, ms | | 1.7, 59 | 2.2, 32 | |
| A write, likewise | | 4.2, 126 | 6.2, **57** | 15 at p99 |
| A read; a write, p99.9, ms | 83; 199 | 308; 388 | **74; 132** | 50 |
| From a write until it is visible, p99, s | 2.7 | 2.7 | **5.5** | 5 |
| A compaction under load, s | | 38 | 34 | |
| Peak memory, MiB | 838 | 1,063 | 1,061 | |
| Audit | clean | clean | clean: 1,000 nodes with one digest | |

The median is 1.9 times the limit, and the last node 6.3.

- **Carrying fills the uplinks.** From 2 to 18 s the stayers' were 93 to 97% used, and the returning nodes' 87 to 98%. A returning node carried 20 MB across its swap, and swapped 4 s later than on 600.
- A stayer sent 16.7 MB of runs and 6.6 of differences, much as before.
- **Live traffic took half of a core, where it took 37%,** and the hypervisor does not explain that. `scatter`'s rose too. We do not know how much is the build's, and how much the machines'.
- As the swarm was founded and restarted, nodes logged 301 times that the path to the first depot, which all dial, may drop large packets. So [that false alarm](872-finding-the-rate.md) is not gone. On 600 they did not log it.

**Why the last were last: more work.** The returning nodes fell into two groups. Of 333, 210 were done by 25 s, and **111 took over 35.** The 114 that took over 30 were on 95 machines, and had swapped as early as the others. The last five had full cores and idle links.

| Share of the core | A stayer, 0 to 20 s | A late returning node, 0 to 20 s | Late returning nodes, 26 to 46 s (116 profiles) |
|---|--:|--:|--:|
| all that the profile saw | 80% | 76% | 92% |
| the loop | 32% | 23% | 38% |
| … of that, applying runs row by row | | 6% | **14%** |
| unpacking runs into rows | | 11% | **14%** |
| taking runs in as tables | 7% | | **0.2%** |
| making differences; rebuilding | 6% | 19% | |
| scanning for neighbours' runs | | | 11% |
| flushing memtables | | | 10% |
| clients | 5% | 6% | 6% |

So the late nodes put their runs through the memtable: 110 of the 116 show it. The one prompt returning node that was profiled did not, and spent 7% on taking them in as tables.
From reading `relay/unpack.go`, one error from `Store.Ingest` sets `unfit` until the queue has run empty, and with carrying the queue at the swap holds nearly every run.
That would give two such groups. **It is a guess:** the error is not logged, and the store may instead have declined the runs.

## What stands in the way

| | The machines were | So |
|---|---|---|
| `scatter`, after the return | busy, and did not recover | reproduce a swarm that lags everywhere at once on a few dozen nodes, and make it recover. This comes before any speed |
| … from the join on | busy: a stayer has a third of a core to spare, and its fetch wanted 23 s of processor | the tail's search and putting off [are now off](961-where-a-stayers-core-went.md) at this size. That should give back `879aa572`'s fetch, which was held by the uplinks, and will not reach 60 s |
| … up to the join, at 43 s | sending until 21 s, and then folding on cores that live traffic holds | 53 MB for all 600 are 28 s of every uplink after that. So the candidate must begin to spread sooner, or be smaller |
| `freight`'s last third | busy with runs, row by row | find why they were not taken in as tables |
| `freight`, up to 20 s | sending | cut the 23 MB of runs and differences |
| Both | half to two thirds busy before the heal | time live traffic at this build against `879aa572`, on one machine |

## What the runs cost

936 core-hours: 43 to import and start, 527 for `scatter`, 68 to add 80 machines while the rest stood idle, and 298 for `freight` and the last fetches. `freight` was not run on 600.
`scatter`'s heal came at 20.4 minutes, of which the ten slices took 7.2, and `freight`'s at 7.2.
