# `freight` on 600 nodes, and with kills

2027-01-10

**Status:** measured at `ad90c811`, one run of each, with clean audits.

**Summary:** **the targets of 20 s, and of 10 s after the last restart, were missed, and so was the bound on clients' waits.** Half, 90% and all took 17.7, 18.9 and 24.0 s, where they took 20.4, 21.2 and 67.8. Healed late and with 68 kills, the last took 39.0 s, which is 16.6 after the last restart.
Both are within the promise of 60 s, and no returning node took the slow path.

## The runs

[Journal 1070](1070-the-return-on-600-nodes-after-the-collapse.md) has the questions, the machines, the seed and how things are counted. These were the same machines, straight after `scatter`.

    lab/bench/on-each-machine … --workload freight --then kill,moment=0.95 --deadline 17m --wind-up 3m

**Each column below ran on other machines.** The hypervisor withheld about 1% of a node's core here, 5% at `507aa630`, and more at `879aa572`. On one machine this code is [no faster than `507aa630`](1021-three-builds-on-one-machine.md), so much of the gain may be the machines'.

## A heal in mid-epoch

| Seconds after the heal: half, 90%, last | [`507aa630`](650-where-the-time-goes.md) | [`879aa572`](790-shared-keys-and-claims-on-600-nodes.md#freight) | `ad90c811` | Target |
|---|---|---|---|---|
| **Every node has everything** | 20.6, 21.0, 28.0 | 20.4, 21.2, 67.8 | 17.7, **18.9, 24.0** | 16 for 90%; 20 |
| **The limit** | 10.0 | 10.1 | 10.0 | |
| Returning nodes find a neighbour | 0.5, 0.7, 1.1 | 0.5, 0.8, 1.3 | 0.4, 0.5, 1.2 | |
| … have an offer | | 1.6, 2.4, 3.6 | 1.6, 2.4, 4.0 | |
| … have fetched and rebuilt the epoch | 6.9, 7.8, 11.4 | 8.0, 10.9, 19.2 | 9.7, 11.8, 16.8 (17 MB) | |
| … have everything | | 20.1, 23.3, 67.8 | 17.6, 20.5, 23.8 | |
| Nodes that stayed have everything | | 20.5, 21.1, 32.2 | 17.8, 18.4, 24.0 | |
| **Up to the 90%:** returned; stayed | | | | |
| computing | 72%; 70% | 73%; 76% | 77%; 79% | |
| sending | 73%; 81% | 65%; 83% | 78%; 83% | |
| blocked on the disk | 2%; 2% | 2%; 2% | 1%; 1% | |
| waiting, most for an offer; for others' writes | 19%; 15% | 33%; 12% | 19%; 9% | |
| The core of a node that stayed, just before the heal | 33% | 36% | **32%** | 20% |
| A read: typical, slowest 1%, ms | 1.4, 20 | 1.7, 59 | 1.7, 28 | |
| A write, likewise | 3.5, 40 | 4.2, 126 | 4.3, **41** | 15 at p99 |
| A read; a write, p99.9, ms | 66; 162 | 308; 388 | **95; 173** | 50 |
| From a write until it is visible, p99, s | | 2.7 | 2.6 | 5 |
| A compaction under load, s | | 38 | 25 | |
| Peak memory, MiB | 746 | 1,063 | 802 | |
| Audit | clean | clean | clean: 600 nodes with one digest | |

The median is 1.8 times the limit, and the last node 2.4. From 2 to 16 s the uplinks were 91 to 96% used. A stayer sent 31 MB: 15.9 of runs, 6.3 of differences, 4.8 of single changes, and 3.3 of headers and resends.
[The slow path](1020-runs-that-went-row-by-row.md) did not show: a returning node took 20.6 MB of runs as tables, and 0.15 row by row. It was seen on 1,000 nodes, which were not run again.

**Why the last were last.** The last five computed for 93 to 99% of the time from 18 s on, with idle links. Three were on *slower machines,* by 1.4 to 1.9 times. The other two shared one machine, and used 10 to 20% more processor time than the median.

## A late heal, with kills

The heal came 57 minutes into an epoch. In the next 23 s, 67 returning nodes and one that had stayed were killed and started again.

| Seconds after the heal: half, 90%, last | `507aa630` | `ad90c811` | Target |
|---|---|---|---|
| **Every node has everything** | 36.4, 36.8, 47.5 | 21.2, 27.7, **39.0** | 10 after the last restart |
| **The limit;** the last restart | 9.7; 23.2 | 9.8; 22.4 | |
| Returning nodes have fetched the epoch | 8.2, 12.6, 31.3 | 12.2, 19.2, 21.7 (20 MB) | |
| … have everything | | 23.6, 30.7, 39.0 | |
| Nodes that stayed have everything | | 21.0, 23.1, 34.3 | |
| **Up to the 90%:** returned; stayed | | | |
| computing | 71%; 72% | 78%; 81% | |
| sending | 52%; 64% | 62%; 71% | |
| blocked on the disk | 2%; 2% | 1%; 1% | |
| waiting | 37%; 33% | 21%; 20% | |
| … of that, with nothing left to get | | 10%; 15% | |
| A read: typical, slowest 1%, ms | 1.5, 30 | 1.9, 28 | |
| A write, likewise | 3.6, 69 | 4.6, **45** | 15 at p99 |
| A read; a write, p99.9, ms | 229; 397 | **52; 89** | 50 |
| From a write until it is visible, p99, s | | 3.0 | 5 |
| Peak memory, MiB | 879 | 1,040 | |
| Audit | clean | clean: 600 nodes with one digest | |

**Why the last were last.** Three of the last five had *a fault:* they were killed. The very last had its epoch at 13 s, and computed for 98% of the time from 21 s on, with an idle link. One stayer had *more work,* with a full core.
One returning node, and one of the killed, mostly *waited for others'* writes, with half a core idle. We have not found why.

## What stands in the way

| | The machines were | So |
|---|---|---|
| Up to the 90% | sending: a stayer's 31 MB are 17 s of its uplink | cut the 22 MB of runs and differences. The net change that the limit counts is 19 MB for each uplink |
| The first 2 s | waiting for offers, with uplinks 28 and 71% used | worth about a second |
| The tail, of 5 s | busy, with what had already arrived | only cheaper runs help a slower machine |
| After a kill | busy, or waiting for single writers, with uplinks a fifth used | find what a node that has restarted does again, and why some wait |
| Clients' waits | sharing their disks: the benchmark's own small sync took up to 291 ms | this cannot be judged on such machines |
