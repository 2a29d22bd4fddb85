# What holds a hub back

**Status:** in use since 2027-01-05. It replaces the rule of [entry 46](46-a-long-path.md) that restarted BBR only on long paths.

**Summary:** when one of two hubs died in mid-storm, writes took many seconds to show. Refilling the empty hub was not the cause. TCP had a wrong estimate of each depot's one remaining link,
and the surviving hub encoded for all of its links on one processor. With both mended, the lag fell from 7.2 s to 0.8 s, and the median depot converged in 20 s and not 31.

## How we knew

The first run at full size took 116 s, with a lag of 28 s. It had 30 two-core VMs, so the surviving hub shared two cores with its own load, its imitation link and the VM's network.
That VM could carry a few hundred Mbit/s at most, while the hub had been told that it had a gigabit. The case is meant for hubs with more cores, and we kept no profile of that run.

So we played it again with 18 nodes on three eight-core VMs, where a hub can use about three cores. Each depot had one. We watched the surviving hub's profile and its sockets.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 18 --cpus 2,3,4,5,6,7 --share-packs --hubs 2 --outage wipe --moment 0.5 --age 0

## A wrong guess

We expected the empty hub to starve the depots, since its 1.1 GB are fetched ahead of backlogs. It did not. The surviving hub sent it a small share, and the rest came over the depots' uplinks, which are otherwise idle in a star.

## BBR's estimate

A depot with one hub has one TCP connection for everything. Its link was good for 100 Mbit/s. In the hub's sockets, BBR took those links for 1 to 10 Mbit/s, with data waiting and no queue on the path.

BBR remembers its best speed for ten round trips, and does not count the times when it had nothing to send. Live changes come in bursts, so that memory runs out. The next sample that does count then stands alone,
and after a lost packet it is a poor one. We saw 0.9 Mbit/s, and from there BBR gains only a quarter in eight round trips. With eight neighbours a node turns to another source, so this had gone unnoticed.

| Option | |
|---|---|
| Several connections to each hub | Each would have the same fault, less often. Not built |
| Restart BBR when data waits and the path has no queue | It needs two thresholds. Not built |
| **Restart it every six round trips, on every link** | Chosen. It was already done every eight seconds on paths over 300 ms, so this removes a special case |

A new BBR keeps its window, and doubles its speed in each round trip until the link is full. That is safe only because a node that knows its uplink paces itself, so it is still done only with `--uplink`.

## Encoding on the loop

Each link has its own dictionaries, so a hub encodes every change once for each depot. That ran on the node's loop, which was 80% busy with 17 links, however many cores the hub had.
The loop now gathers one batch for each link, and all processors encode them together. It is then about 30% busy. The simulator runs the parts in order, so its histories still replay.

We did not try to share one encoding between links. Depots subscribe to different writers at different moments, so their dictionaries differ.

## Measured

One run each. The two changes were made together, and were not measured apart.

| | Converged: median, last | Lag p99 | The empty hub is full after |
|---|---|--:|--:|
| before | 30.9, 37.5 s | 7.2 s | 61.5 s |
| after | 19.8, 36.7 s | 0.8 s | 56.5 s |

The last two depots shared their VM with the hub that was being refilled. All the others had converged by 27 s.

Later builds took [24.4 s on 30 nodes and 36.0 s on 24](101-what-holds-a-hub-back.md#later-runs-with-hubs). Those figures are not to be set against the 116 s alone, since the hubs had more cores and the rest of the code had changed too.

## An empty hub that answered too soon

The run on 24 nodes broke a rule. For some seconds the emptied hub answered reads without its own depot's last half hour of writes. It marked those answers stale, and nothing was lost.

A node with an empty disk answers once it is level with any one neighbour that has the newest epoch and hears a majority. By our reading of the logs, that neighbour was a depot that had just returned and swapped, and held almost nothing beyond the epoch.
A hub meets every such depot, so it is the likeliest to be misled. A small test shows the same fault.

Waiting for all neighbours would keep a node out for as long as any backlog lasted, which [entry 55](55-who-may-answer-and-who-counts.md) rejected. So it now also waits for just its own depot's changes, if any neighbour has said that it holds them.
If every neighbour that it has heard from has itself just returned, it can still answer without them, marked stale.

## Later runs with hubs

[The benchmark](../docs/bench.md) played the main job on `leo`, with real nodes on one 32-core machine. A third of the depots returned after three hours. Each row is one run, and every answer was right.
The data, the writes and the links' speed were all cut to the share that is shown. A hub's link was ten times a depot's downlink, both ways.

| Nodes | Hubs | Share of the full size | During the return | Seconds to converge | Write to visible, p99 | Commit |
|--:|--:|--:|---|--:|--:|---|
| 60 | 3 | 10% | nothing fails | 13.7 | 1.6 s | `bf19919` |
| 60 | 3 | 10% | a hub and seven returning depots are killed and restarted | 17.9 | 1.4 s | `bf19919` |
| 60 | 3 | 10% | a hub dies in silence, and returns with an empty disk | 17.5 | 1.2 s | `1c03399` |
| 24 | 2 | 30% | the same | 17.4 | 2.6 s | `1c03399` |

    tideline-lab bench rejoin --depots 60 --hubs 3 --scale 0.1 --outage wipe

The emptied hub is left out of that time. It was full again 21 and 23 s after it started. **Clients' waits missed their bound of 50 ms in all four runs.** At the 99.9th percentile they were up to 720 ms with 60 nodes
on the 32 cores, and 177 ms with 24 nodes that shared only the disk. These runs cannot say how much of that the sharing caused.

At full size we ran two hubs, one of which dies in mid-storm and returns with an empty disk. The nodes were six to an eight-core VM. Each depot had one core, and a hub could use about three. Each row is one run.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 30 --cpus 2,3,4,5,6,7 --share-packs --hubs 2 --outage wipe --moment 0.5 --age 2

| Nodes | Seconds to converge (median node) | Write to visible, p99 | Read / write, p99.9 ms | The hub is full again after | Build |
|--:|--:|--:|--:|--:|---|
| 30 | 24.4 (16.8) | 0.7 s | 31 / **218** | 40 s | just before `1bc6034` |
| 24 | 36.0 (33.2) | 2.6 s | 29 / **95** | 37 s | `5c54f17` |

**Writes missed their bound of 50 ms in both.** In the second run the emptied hub also began to answer some seconds too soon, without its own depot's latest writes. [That is mended](101-what-holds-a-hub-back.md#an-empty-hub-that-answered-too-soon), and the run has not been repeated.

**Give a hub several cores.** An earlier build took 116 s, with a lag of 28 s, when each hub had a two-core VM that also ran its load and its imitation link. We have not tried such small hubs since. Hubs have not been run on 600 real nodes.
