# Where the bytes and the processor go on 600 nodes

**Status:** a record. [Entry 117](117-naming-keys-by-place.md) and [entry 118](118-staying-with-a-source.md) act on it.

**Summary:** on 600 nodes a depot received three times as much backlog as on 30. Nothing was being fetched twice. Half of each backlog was the random endings of its keys, and 30 nodes had hidden
half of the rows by letting each node stand for twenty depots. Live sync also doubled during the return, because nodes kept changing their sources.

## How we measured

A run on 600 nodes is too dear to repeat for each question. But a depot's backlog depends on its own writes, and not on how many depots there are. So 60 depots of the real size, with a tenth of the links' speed,
have the same bytes in proportion. They converged in 42.5, 46.1 and 53.9 s (first, median, last), where the first and median of the 600 took 42.1 and 48.2 s.

    tideline-lab bench rejoin --seed 11 --scale 0.1 --depots 60

That was one run at `2135002`, on three eight-core VMs with injected delay and loss. A temporary patch logged the relay's counters and saved the runs.

## Every byte

These are the kB that a node received in the 54 s after the heal, on average. Multiply by ten for 600 nodes.

| | Stayed | Returned |
|---|--:|--:|
| the difference between snapshots | | 3,050 |
| the returning depots' backlogs | 2,580 | 2,450 |
| the changes of those that stayed, since the newest epoch | | 1,650 |
| blocks of runs that came twice | 2 | 50 |
| live changes | 2,910 | 2,650 |
| clocks, requests and offers | 310 | 310 |
| the rest: headers of TLS, TCP and IP, acknowledgements, heartbeats and gossip | 1,690 | 2,140 |
| all | 7,500 | 12,300 |

Heartbeats and small packets do not shrink with the links, so the last row but one is larger here than it is at full size.

**A backlog** of three hours was 129 kB, for 14,700 rows under 6,400 keys. We packed it again with one part left out at a time.

| Part | kB |
|---|--:|
| the 64 random bits that end each key | 63 |
| the rest of the keys | 4 |
| values | 31 |
| change numbers and times | 17 |
| what each value replaces | 7 |

One edit in a hundred goes to another depot's document. That is 5,400 edits in three hours, nearly all to different keys, and they were **half of the backlog.**
A node that stands for twenty depots sends each such key once for all twenty. That is why 30 nodes moved so much less.

**Live changes** take 6 bytes each on a settled link. During the return they took 18, and a fifth of them came twice. A node changed the source of some writer 340 times in those 54 s, against once in the 12 s before.

## The processor

Taking in a run costs 1.3 µs a row, with its share of the flushes (`BenchmarkBacklog`). A returning node takes in about 4.5 million rows, so that is 6 s. Live sync with 600 writers at the full rate took about a sixth of a core,
on ten real nodes that each fed in 60 made-up writers. We found nothing in that profile that grows faster than the changes do.

So the work was small, but there was little room for it. Each of the 600 had 0.6 to 0.8 of a core, since the load, the links and the VM's network shared the same eight. Clients and live sync took 0.45 of that.
Runs got the rest, and the returning nodes were busy from the third second to the last.

**The benchmark was part of the load.** To see convergence and lag, it read two busy documents for every depot, every second, on every node. That is 1,200 documents a second, or four times what the workload reads.
It now reads 50 depots' at a time (`c64a793`).

## The node that was slow to call itself stale

The first fix capped a lease at 27 s, and its test only read that constant. Playing the case showed that the fix was not enough. A large minority can complete a round of signatures after the cut, from signatures made before it,
and the proof then takes seconds to go round. With 60 simulated nodes split evenly on slow links, 24 were still current after 30 s.

A lease now also ends 28 s after the node last had word from a majority (`1e2b82c`). That moment is reckoned so that it is never too late. Among 600 simulated nodes on `geo` it was at most 11 s old, so the bound costs a healthy swarm nothing.

A random history then showed a node among twelve, on a slow path, that had heard nobody for over 15 s and was still current. So a lease also ends 12 s after the last heartbeat from anyone.

## Two questions left by entry 75

**`heavyGap` earns its place.** It sends a few very large changes as a run. A depot rewrote one 64 KiB value 300 times while it was cut off. Ten simulated nodes all had the result in 1.0 to 1.1 s with the rule, and in 10.0 to 10.5 s without (three seeds).

**We did not find why the new scheduler fetches snapshots more slowly** in `TestStorms`. On `geo` the slowest of 20 takes 22.6 s, where entry 46 had 17.9. Each of these is one run with one thing changed, and none of them closes the gap.

| Change | Seconds |
|---|--:|
| a first window four times as large | 22.0 |
| windows of 1.7 or 4 round trips, and not 2.5 | 21.1, 24.5 |
| twelve holders, or one, and not six | 22.3, 20.5 |
| more requests open, or more read ahead | 22.6, 22.7 |

Where holders are scarce, they send each range 1.7 times between them, since neither knows what the other has given out.
Dialling holders beyond the neighbours gained no time in any of these storms. It stays because a repair needs it when every neighbour's copy is damaged too.

## What the second run on 600 nodes showed

[That run](236-the-results-of-earlier-builds.md#six-hundred-nodes) profiled one node of each kind. It corrects what is said above: taking in runs cost about three times what the benchmark of one store had predicted, on cores that were all busy.
These are processor seconds, and are where we would look next.

| Work | Returned: 0 to 20 s | 21 to 41 s | Stayed: 0 to 20 s | 21 to 41 s |
|---|--:|--:|--:|--:|
| all | 13.3 | 14.2 | 12.1 | 14.6 |
| rebuilding the snapshot, or making differences | 8.0 | | 1.5 | |
| scanning the overlay to make runs | 0.8 | 0.5 | 1.2 | 3.1 |
| merging runs into tables | | 3.1 | | 2.3 |
| looking up their keys | | 2.5 | | 0.8 |
| the loop, with live sync | 1.0 | 4.4 | 3.5 | 3.8 |
| clients | 1.7 | 1.4 | 1.7 | 1.7 |

A blank was small, or was not looked at. Of the returning node's 4.4 s on the loop, 1.8 s went on choosing what to ask for. It reviews every writer that it is behind on at each tick, and that cost does grow with the number of writers.
The node that stayed scanned its whole overlay each time that a neighbour asked for a few runs.
