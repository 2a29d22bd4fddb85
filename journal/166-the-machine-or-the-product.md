# The machine, or the product?

**Status:** in use. The stalls are traced to the machine; a full 30 s timeout was not reproduced.

**Summary:** with 60 depots on one machine, requests had timed out during the rollout, even at nodes that were cut off. Sixty depots nearly fill 32 fast cores, and the load shared those cores.
With too few, every node's clients wait over 10 s alike, and most of that passes before the request is sent. With cores of their own, cut-off nodes answer within 50 ms through a far longer rollout.
The benchmark now holds each node to one core, keeps others for the load, and says when its machine was saturated.

## The experiment

The product is `450e2491`, on `freight` with `--scale 0.1 --depots 60`, on a quiet AMD EPYC virtual machine of 32 cores. Waits are in the rollout. The last two rows are of a new swarm and a short outage.

| Cores | Rollout | Cut-off nodes: read, write at p99.9; longest | Those that stayed: longest | The load was late by | A plain sync took |
|---|--:|--:|--:|--:|--:|
| All share 32, as before | 6 s | 190, 169; 251 ms | 269 ms | 222 ms | 23 ms |
| All share 10 | 32 s | 10,400, 11,500; **14,100 ms** | 13,800 ms | **8,800 ms** | 1,170 ms |
| Those that stayed have 6, the cut-off 14, the load 8 | 95 s | 12, 20; **47 ms** | 830 ms | 38 ms | 7 ms |

A cut-off node takes no part in a rollout. In the second row it used under a tenth of a core, and still its clients waited just as long as those of the nodes that were folding. The load was one process among 61,
and needs four or five cores, so it was starved first, and with it the links that it shapes. In the third row the folding nodes are starved worse, and nobody waits a second.

The first row already reached 95% of the cores. So a machine that is half as fast, or has other work, is overloaded, and an open-loop load then queues without bound. No request timed out in any of these six runs.
The runs that did time out kept no figures of their machine, so we cannot exclude that it was their disk, or their hypervisor.

We had guessed at the disk, since 40 folds write 1.5 GB a second. But a plain sync beside them took 23 ms. We also found that a node with many cores is not a depot's: it takes a memory budget for each, and does not ask the kernel to favour requests.

## Baseline of `450e2491`

A day old, healed 30 minutes into an epoch, with writes running. The floor is 9.9 s. Every run was sound, and every run reported saturated cores, so the waits are upper bounds.

| Seed | Benchmark | Seconds | Read, write at p99.9 | The worst node | Write to visible, p99 | Swap's pause | Memory |
|---|---|--:|--:|--:|--:|--:|--:|
| 101 | all share the cores | 35.3 | 190, 204 ms | 269 ms | 4.0 s | 0.02 ms | 500 MiB |
| 101 | cores kept for the load | 34.1 | 120, 162 ms | 204 ms | 3.6 s | 2.5 ms | 449 MiB |
| 102 | and polls spread out | 34.3 | 45, 115 ms | 234 ms | 3.3 s | 0.16 ms | 455 MiB |
| 103 | the same | 34.0 | 38, 155 ms | 223 ms | 3.5 s | 0.81 ms | 470 MiB |

With two minutes of each hour as its ageing, earlier runs took 28 to 32 s. Writes miss their bound of 50 ms in every run.

The gauges showed the load 50 to 130 ms late in nearly every second, on cores that were half idle. All depots polled and sampled in step. Spreading those, and collecting garbage less often, brought it to 40 to 66 ms;
we did not measure the two apart. That is still over the limit of 25 ms, and its cause is not known.

## What else was not true

- The ageing left out 29 of every 30 increments, and on `scatter` one depot sent a counter's whole sum. Both hid writers.
- Waits were judged behind batches that no depot gets. Now one node in five takes none, and the others take more.
- A run with a tenth of the links' speed was held to 60 s for up to 100 MB. That threshold now shrinks with the links.

`churn` after an even split could be played already. At a quarter of the full size, on six nodes that shared three cores, it took 38.3 s for a floor of 8.3,
and every node logged that it was judging conditional writes, though nobody had made one.
