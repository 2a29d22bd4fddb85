# Where a slow request waits

2027-01-05

**Status:** in use since `9506e6e` and `73e18f6`. It goes on from "What is left" in [entry 78](78-a-returning-core.md).

**Summary:** on one core, most slow requests had met a garbage collection. A collection now has about a third as much to mark, a request that wakes may take the core from a background job,
and a single write may overtake long batches. Side by side, a write's 99.9th percentile fell by a quarter to a half. The targets of 10 ms to read and 25 ms to write are still missed in most runs.

## How we measured

`tideline-lab bench rejoin --profile` now saves Go's execution traces. A short program, which is not kept, divided each request's time in a trace among the things that it waited for.

All figures are from one eight-core VM, with 3 million documents of `freight`, one hour away, and no ageing. Its speed varied by a factor of two and more within an hour, so only figures from the same run can be compared.
We therefore changed the benchmark, in a copy, to run two builds in one swarm of seven:

- Three nodes made most of the swarm's writes, which came to about 22,000 a second. They are left out of the figures.
- Four nodes had a core each. Each build had one that stayed and one that returned, which makes two *pairs* in a run.
- Those four took 50 single writes and 50 reads a second. Unless it says otherwise they also took 50 batches of 19 edits, as each node does in a run on 30.

A node's figure is over about 3,000 requests of each kind, from the rollout until after the return. So a 99.9th percentile is about the fourth slowest request, and is noisy.
It is also kinder than [the results page](../docs/results.md), which gives the worst phase.

## What the traces showed

This is a node that stayed and took no batches, in the 20 s after the heal, before any change.

| Writes | How many | Median, ms | Slowest, ms |
|---|--:|--:|--:|
| that met no collection | 949 | 1.8 | 31 |
| that met one | 45 | 16.8 | 69 |

Go's collector marks on every idle processor. A node has eight of those even on one core, so for 65 to 120 ms a request competed with up to eight busy threads, each time that it woke.
Marking cost about 65 ms of processor time in each collection. The memtable had no pointers already, and nearly all of the time went on two other things.

## What we changed

**The snapshot's index is one allocation that the collector does not look into.** It has 100,000 blocks, and each points to a key and to a list of extents. Those pointers now all lead into the same allocation, so nothing needs to follow them.
That takes 20 lines of `unsafe` code. The safe way was to replace each pointer by an offset, and to pass the tables to every function that handles a block.

**The cache of busy documents keeps them encoded.** It held 300,000 entries with three pointers each. Crowded and long documents still stay decoded.

**Ordinary threads ask Linux for short turns.** From version 6.12, such a thread may take the core as soon as it wakes. Every job, urgent or not, runs on a thread that keeps the usual turns.
We timed this by itself only in a small imitation of a node. There a write's 99th percentile fell from 11.1 ms to 7.1, and a read's from 4.9 to 3.9.
[Entry 30](30-waits-on-one-core.md) had given short turns to all threads, which changes nothing.

These are the three together. In the first run the benchmark itself was short of processors, which added to every wait.

| 99.9th percentile, ms | Read before (`9f18f31`) | after | Write before | after |
|---|--:|--:|--:|--:|
| first run, stayed | 96 | 74 | 185 | 90 |
| first run, returned | 69 | 82 | 120 | 92 |
| second run, stayed | 25 | 17 | 73 | 40 |
| second run, returned | 20 | 13 | 74 | 51 |

In 20 s of the second run, marking took 0.53 and 0.63 s of processor time before, and 0.14 and 0.24 s after.

**A short write overtakes long batches.** Writes share syncs in groups, so a single write waited for every batch that was queued, and for those that joined its own group. It now goes ahead of batches of over eight edits.
It also ends their group, but only once they have had as long as the last sync took. Without that rule a slow disk would take one batch for each sync.

| A single write's 99.9th percentile, ms | Before (`5556803`) | After |
|---|---|---|
| beside batches of 19 edits, four pairs | 46, 64, 39, 44 | 51, 49, 43, 40 |
| beside batches of 70, stayed, two pairs | 104, 76 | 90, 71 |
| beside batches of 70, returned, two pairs | 505, 306 | 103, 92 |

So it makes no difference until batches queue. A write also no longer takes the memtable's lock just to ask for its size, which was in the same build and was not timed alone.

## What did not help

| Tried | Result |
|---|---|
| The loop on a thread of its own, with the usual turns | Writes did better in four pairs, and then worse in five of the next six. It used about 3% more processor time |
| That, and every job four steps nicer | Two pairs better and two no better, and the slowest read was slower in three. A job that holds a lock waits longer for the core |
| Three or four of Go's processors, in the imitation | Four were the same as eight, and three were worse |

We also took the long pauses in the traces, of up to 60 ms, for the collector stopping the world. Other goroutines ran during them. The thread that should record the pause's end had only been waiting for the core.

## Against the first design

This is the unchanged benchmark at a tenth of the scale, with six nodes. The builds took turns on the same VM, three times each, and every audit was clean.

    tideline-lab bench rejoin --binary … --seed 7 --age 2 --margin 4s --moment 0.5 --cpus 2,3,4,5,6,7

| | First design (`d43f095`) | Now (`f3b4be3`) |
|---|---|---|
| a write's 99.9th percentile, ms | 49, 26, 47 | 32, 35, 32 |
| a read's | 12, 14, 18 | 13, 14, 16 |
| peak memory, MiB | 517, 487, 532 | 417, 420, 421 |
| seconds to converge | 22.1, 23.3, 29.1 | 15.1, 15.1, 15.3 |

Writes had waited longer with the second design in ten pairs of twelve. They now did in one of three, which is too few to call it faster.

## What is left

- **A node that takes no batches,** like a real depot, had 15 and 16 ms to read, and 26 and 27 ms to write (`9506e6e`, one run). With batches of 19 it had 11 to 22 ms, and 27 to 64 ms, in the later runs, but for one node that reached 101 ms.
- **Collections still make the slowest writes.** Marking takes 15 to 35 ms. We think that most of it is now the number of objects in the cache of busy documents, which is full only on a node that stands for many depots. Go has no setting to keep the collector off idle processors.
- **A write syncs two files, one after the other.** [Entry 52](52-two-copies-and-an-inventory.md) says why they cannot be synced together.
- **A request may be the last to let go of a deleted table,** and then waits while the kernel frees it. We saw that once, for 22 ms.
- **Peak memory** on one core was 656 to 738 MiB in the full-size runs, before and after. The collector fills the budget, so that shows only that the budget held.
- **On 600 nodes** (`27fa0ea`, one run), reads waited 54 ms and writes 81, where they had waited 166 and 446. Both are still over the bound of 50. Many other changes came between those two runs.
