# 600 nodes again

2027-01-10

**Status:** measured at `ca3ce959`, one run of each workload. The question is only half answered. Journals [740](740-a-node-that-is-short-of-processor.md) and [741](741-what-is-left-of-a-return.md) correct its reading of `freight`.

**Summary:** `freight` got no faster at the median, and missed the promise of 60 s: its last node took 148 s. `scatter` did not reach its heal. Its compaction under load took as long as before, though writes waited less. The cores are the limit in both.

## The question

This was written before the runs.

Since [`507aa630`](650-where-the-time-goes.md), busy documents are kept as tables, one scheduler sends all bulk data, light backlogs leave during the fetch, and commits overlap.
One machine cannot show whether 600 real writers now carry `scatter` through a compaction and a return without collapse.
Nor can it show whether `freight` (28.0 s, with a limit of 10 and a target of 20) got faster or slower.

## The runs

The seed was new. As before, 120 eight-core virtual machines each had five nodes, on a core each, behind imitation `leo` links. No machine was replaced or left out.

    lab/bench/on-each-machine … 120 … 71893 … --depots 600 --condense --cpus 4,3,2,1,0 --share-packs --profile --margin 10s --moment 0.5 \
        --workload freight --deadline 15m      # and then: --workload scatter --deadline 27m30s --wind-up 3m

**These were other machines, and the hypervisor withheld more of them:** 8% of a node's core in `freight`'s return, against 5%. Some lost 40% for minutes on end.
The old build was not run on them, so **these runs cannot say how much of any difference is the code's.**

## `freight`

| Seconds after the heal: half, 90%, last | `507aa630` | `ca3ce959` |
|---|---|---|
| **Every node has everything** | 20.6, 21.0, **28.0** | 21.0, 25.0, **148.0** |
| **The limit** | 10.0 | 10.0 |
| Returning nodes find a neighbour | 0.5, 0.7, 1.1 | 0.5, 0.7, 1.2 |
| … have an offer | | 1.7, 2.9, 4.3 |
| … have the difference | | 7.6, 10.8, 25.8 |
| … have fetched and rebuilt the epoch | 6.9, 7.8, 11.4 | 8.0, 12.0, 55.4 |
| … show it | | 8.8, 12.8, 55.8 |
| … have everything | | 20.9, 26.9, 80.9 |
| Nodes that stayed have everything | | 21.1, 23.5, 148.0 |
| **Up to the 90%:** returned; stayed | | |
| computing | 72%; 70% | **84%; 80%** |
| sending | 73%; 81% | 55%; 73% |
| blocked on the disk | 2%; 2% | 1%; 1% |
| waiting for a core that was taken | counted as full | 10%; 6% |
| waiting otherwise | 19%; 15% | 14%; 15% |
| … of that, with nothing left to get | | 4%; 9% |
| … for the epoch | | 9%; 0% |
| … for others' writes | | 1%; 5% |
| The core of a node that stayed, just before the heal | 33% | 38% |
| A read: typical, slowest 1%, ms | 1.4, 20 | 1.6, **49** |
| A write: typical, slowest 1%, ms | 3.5, 40 | 4.2, **126** |
| A read; a write, p99.9, ms (the bound is 50) | **66; 162** | **536; 675** |
| Peak memory, MiB | 746 | 843 |
| Audit | clean | clean: 600 nodes with one digest |

**How it was counted.** The limit is the compressed net change that each depot missed, at most 30.8 MB, over all the uplinks together. The new column is [the benchmark's own report](651-a-run-that-explains-itself.md), and the old one came from logs and a sampler, so phases and waiting compare only roughly. Computing and sending overlap.
The heal came after 10 s of live writes, and 79 s more during the last compaction.

- **The median is 2.1 times the limit, and the last node 14.7.** The first had everything at 19.5 s. 25 nodes took over 28 s, and five over 60.
- **The uplinks are fuller early on.** Those of the nodes that stayed were 89 to 94% used from 2 to 18 s. The returning nodes' were 18% used from 6 to 8 s, and 46% from 8 to 10, with their cores over 80% busy.
- **At 368 nodes the last writes to arrive were one returning depot's,** from whose core 41% was taken. So a slow machine had a part in the median too.
- **The worst p99.9 was before the heal,** with no return under way. In the return it was 308 ms for a read and 601 for a write.
- A node that stayed sent **17.4 MB about lists** in the 148 s, beside 18.7 of runs and 6.2 of differences. It was 0.8 MB in the 28 s of the old run. We have not separated the longer time from [the early backlogs](661-a-light-backlog-leaves-early.md).

**Why the last were last.** The last five were all on *one slower machine,* from whose cores 37 to 44% was taken after 21 s. They were done at 79, 81, 82, 141 and 148 s, with their uplinks under 5% used.
Yet they still had 54 to 61% of a core, and the live load takes 38% of an ordinary one. That a node with so much left needs two minutes to catch up is the product's weakness. We have no profile of those nodes.

**The profiles** are of one node of each kind. [Journal 661](661-a-light-backlog-leaves-early.md) divides up the first 20 s, in which no part takes over a quarter of the core. Two costs need not fall in a return at all:

| Seconds of the core | 0 to 20 s | 21 to 41 s | |
|---|--:|--:|---|
| Returned: the search for puts that raced a delete | 1.8 | 2.0 | New since `507aa630`. [It has since been narrowed](620-completing-a-put.md), which has not been measured at this size |
| Stayed: the census for the metrics | | 4.7 | Not new |

## `scatter`

**There is no time for the return, and no audit.** After 23 minutes the last compaction had only just been committed. The half hour that follows it could not have been played before the deadline, so we stopped the run.
Each step waits for the slowest node. The first half hour took 185 s, the three hours 37, 88 and 166, and the two compactions between them 224 and 126.

What it did measure is the compaction under live load, in which the 400 depots that stayed wrote for 344 s.

| | `507aa630` | `ca3ce959` |
|---|---|---|
| **The compaction, seconds** | 348 | **over 344:** committed at 333; at the stop, 37 nodes had not swapped |
| A fold: half, 90%, last | 104, not noted, 283 | **135;** 44 of the 400 had not finished one |
| A fold with no live load, on one node | | 10 to 47 |
| computing | | 79%; 95% from 30 to 60 s; 70% from 240 to 330 s |
| sending | | 20% |
| blocked on the disk | | 0% |
| withheld by the hypervisor | | 7% |
| seconds with neither core nor uplink full | | 38%; about 60% from 240 to 330 s |
| A read: typical, slowest 1%, p99.9, ms | | 3.8, 81, **294** |
| A write, likewise | slowest 1%: **64,000** | 8.5, **10,000, 30,100** |
| From a write until it is visible, p99, s (the bound is 5) | | **28.8** |
| Peak memory, MiB | over 1,900, with the return | 1,794, without one |

- **The typical node did not collapse.** Its longest wait in each half minute or minute stayed at about 0.2 s until the swap, and after its fold its core was about 70% busy. At `507aa630` a core was 89% busy just before the heal, which is not the same moment.
- **Starved nodes did.** The worst wait grew steadily, from 7 s to 64. Of the 228 nodes that lost under 5% of their core, none had a wait over 6.2 s. Of the 38 that lost over 15%, a tenth had one over 24 s.
- **Around the swap, the median node's longest wait was 1.5 s,** though the swap's own pause was at most 1.7 ms. We do not know why.
- The report counts 2,256 breaches of `keeps-serving`. At every depot the first was a request that our stop cut off, so none came before it. The benchmark should not count those. Waits run from when a request was due, so they can pass 30 s without a breach.
- **This is 400 writers, and the collapse came with 600,** after the return. A fold has not got cheaper under load, and the homecoming has not been measured again.

**Why the last were last.** The 37 were on 15 machines. The nodes that had not folded had lost 11% of their core at the median, and the others 4%. The rest *waited for them:* the commit waits for stragglers for up to two minutes, and came 200 s after half had folded.

**The profiles** are 15 s each of one node that stayed, taken by hand.

| Seconds of the core | While it folds, at 90 s | Afterwards, at 280 s |
|---|--:|--:|
| all | 14.2 | 11.2 |
| the fold | 3.2 | |
| rewriting the overlay's tables | 3.3 | 2.9 |
| the loop, mostly for live changes | 3.2 | 3.8 |
| clients, and the benchmark's polls | 3.6 | 3.4 |

So **the fold gets under a quarter of the core,** and rewriting the overlay takes as much. On a second node, at 280 s, rewriting took 1.6 s and scanning for neighbours' runs 2.2.

## What it says to do

| | The machines were | So |
|---|---|---|
| `freight` | busy, and then held by a tail of 123 s | keep chores off a core that is catching up, and profile a node that has 60% of a core, which one machine can imitate |
| `scatter` | busy, and then waiting for the slowest folds | rewrite the overlay less while a fold runs, and let a node whose fold is far behind fetch the epoch |
| The benchmark | waiting for its slowest machine at each step | allow `scatter` 40 minutes and a run of its own |

## What the runs cost

About 660 core-hours: 60 to start and import, 215 for `freight` and 385 for `scatter`. We had expected `freight`'s heal at 5.5 minutes, and it came at 8.7. We had expected `scatter`'s at 15 to 21.
