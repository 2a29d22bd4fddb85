# Results of the first design: a swarm on separate machines

**Status:** a record of the first design. [The results page](../docs/results.md) has the present figures. The commands here exist only up to commit `d43f095`.

**Summary:** the first design met the 60 s target on friendly traffic: each depot editing its own documents, a new swarm, and links that healed just after a compaction.
It missed the bounds on clients' waits, and missed 60 s on geostationary links. Harder traffic later showed much worse faults, which led to the second design ([entry 65](65-the-merge.md)).

**600 real nodes, with the target's data, rate and clients, converged in 23.6 to 37.1 s** after 200 of them had been away for three hours and three compactions, on `leo`. The bound is 60 s, the floors were 9 to 10, and nothing was lost.

**They were not on 600 machines,** but eight to a VM with a core each. We never had 600 VMs. [One-core VMs](#sixty-one-core-machines) have been slower.
**The guards on clients' waits and on the swap's pause were missed, and so was 60 s on `geo` with 600 nodes.** `scatter` at full size is out of reach.

The VMs' network ran through a program on each VM, called *the tunnel* below, which took its share of the processor.

## 600 nodes

3 million documents (4 GB) on every node. Each depot's clients make 50 single writes and 50 reads a second.

- **75 VMs of eight cores and 32 GiB, with injected delay and loss,** and an MTU of 1,500. Each node and its load generator are held to one core. Each has its own network namespace, capped at 100/15 Mbit/s (plain transfers carried 96 and 14.0), and cannot reach the others on its VM.
- **Kinder than the target:** these were fast VMs; the network's tunnel could use any core; and eight nodes shared their memory, a page cache and the files of the first epoch. **Harsher:** they shared a disk and that one tunnel.
- **Outages were played** faster than real time. Depots that were alone made every write, ten to a change; the rest sent each hour's net effect.
- Times count from when the heal was ordered. It took up to 1.2 s to take effect, and polling overstates by up to 2 s more.

Rounds 1 to 4 are one swarm at `1ddc878`, seed 7303, with a compaction between. Round 5 is a new swarm at `f74ded5`, seed 7305. A miss is in bold.

| | Bound | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| those cut off were | | each alone | each alone | in touch | each alone | each alone |
| at the heal, writes were | | running | stopped | running | running | running |
| returning depots on one VM | | 8 | 8 | 8 | 2 or 3 | 2 or 3 |
| seconds to converge | 60 | 31.4 | 23.6 | 28.0 | 37.1 | 28.6 |
| floor, seconds | | 9.0 | 9.6 | 9.6 | 10.1 | 9.1 |
| net change / difference fetched, MB | | 27 / 25 | 29 / 30 | 30 / 30 | 31 / 33 | 28 / 25 |
| swapped: first, median, last, s | | 10, 13, 21 | 10, 13, 18 | 10, 14, 24 | 11, 15, 28 | 8, 10, 17 |
| a returning depot received / sent, MB (median) | | 50 / 27 | 52 / 28 | 40 / 25 | 70 / 39 | 51 / 30 |
| a depot that stayed | | 24 / 36 | 19 / 32 | 26 / 36 | 35 / 51 | 23 / 34 |
| the VMs' processors about 30 s in, measured from outside: median, busiest | | 48, 58% | 47, 73% | 72, 90% | 53, 59% | 29, 34% |
| their memory, with the page cache | | 41, 43% | 61, 62% | 73, 75% | 77, 79% | 41, 51% |
| lost, doubled, quarantined or refused | 0 | 0 | 0 | 0 | 0 | 0 |
| read while rejoining, p99.9 ms | 50 | **158** | **131** | **73** | 34 | 41 |
| write while rejoining, p99.9 ms | 50 | **232** | none | **108** | **61** | **61** |
| writers paused by a node's last swap, longest, ms | 5 | **6.7** | **5.8** | 1.4 | 3.2 | **7.7** (of any swap) |
| write to visible, p99 s (worst second) | 5 | 2.3 (4.1) | 1.9 (2.3) | 2.3 (4.1) | 2.3 (3.4) | 2.3 (4.1) |

No node's own memory passed 1.27 GB. The plots show the first four rounds.

![Depots converged over time](plots/converged.svg)
![Live lag through the storm](plots/lag.svg)

- **The worst waits of rounds 1 to 3 seem to be the tunnel's.** They came as the downloads began, when one thread that outranks the nodes was carrying eight downloads on their cores. We then spread the returning depots over the VMs, and that stall went. The kernel's trace fits this, but does not prove it. Writes still miss.
- **A swap's pause** is 0.07 ms at the median. Three nodes in 600 passed 5 ms at some time in 11,200 swaps, the worst for 27 ms. We have not traced those.
- **A swarm's first round flatters it,** as [differences grow for a day](48-what-grows.md). Round 4 also moved half as many bytes again as round 1, and we have not accounted for all of that.

The first swarm went on to two more cases, and a new one to `geo`. All three audits were clean.

| | Seconds | Lag p99 (worst second), s | Read / write, p99.9 ms |
|---|---|---|---|
| A rollout under load. Folds took 33 s at the median and 81 at worst, and traffic did not rise | all swapped within 1.2 s, after 84 | 2.3 (2.8) | 19 / **73** |
| 200 return, and 64 depots are cut off from 8 s to 70 s | 48.5 without them, 105.5 with | not known: the record counts those cut off too | **158 / 232** |
| 200 return on `geo`, at a tenth of the rate (seed 7304) | **64.1** (floor 21.9) | 7.3 (8.9), as at rest | 16 / 34 |

On `geo`, plain transfers carried 19.1 Mbit/s down, but only 1.9 of 3 up; we did not find why.

## Sixty one-core machines

The rest of the storms on this page are from before `8c178a2`, but for one on `geo`. On `leo`, later builds have had only [four rounds on 30 slow VMs](45-first-things-first.md#measured), each standing for twenty depots: 53.5 s for the old build, and then 55.4, 52.4 and **over 69.5** as that swarm aged.

- **VMs of one core and 4 GiB, with injected delay and loss,** and an MTU of 1,500. `leo` is 100/15 Mbit/s, a round trip of 90 ms with 20 ms of jitter, and 1% loss; plain transfers
  carried 94 and 14.0 Mbit/s. The load generator and the network's tunnel share the node's core, and take 15 to 25% of it. The processors' speeds differ by about two times, and one batch of VMs from another:
  a node at rest takes 33% of its core in a slow batch, and 21% in a fast one.
- **Each depot stands for ten** (or twenty, among 30), so the bytes for each depot and the floor are the target's. A returning depot has ten times the backlog to send, and there are a tenth as many writers, voters and fetchers.
- **So each request carries ten edits** (or twenty). Requests that share a document go one at a time, which makes the writes' waits far longer than the target's clients would see.
- **Outages were played** faster than real time, as each hour's net effect.
- Times count from when the heal was ordered. It took up to 1.3 s to take effect, and polling overstates by up to 2 s more.

One swarm of 60 on a slow batch, at `8c33a8f`, seed 6102, one round after another with a compaction between. Twenty depots return. A miss is in bold.

| | Bound | 1 | 2 | 3 |
|---|---|---|---|---|
| those cut off were | | each alone | in touch | each alone |
| at the heal, writes were | | running | running | stopped |
| seconds to converge | 60 | 46.1 | 43.1 | 32.2 |
| floor, seconds | | 8.6 | 9.2 | 9.4 |
| net change / difference fetched, MB | | 27 / 20 | 29 / 24 | 29 / 25 |
| swapped: first, median, last, s | | 19, 32, 39 | 9, 20, 25 | 13, 23, 30 |
| one that stayed has the backlog: first, median, last, s | | 36, 38, 46 | 32, 37, 43 | 29, 31, 32 |
| a returning depot received / sent, MB (median) | | 40 / 28 | 34 / 25 | 39 / 26 |
| a depot that stayed | | 23 / 31 | 29 / 31 | 14 / 22 |
| the VMs' processors in the first 30 s, measured from outside: median, busiest | | 59, 71% | 85, 97% | 51, 89% |
| their memory, with the page cache | | 83, 92% | 88, 95% | 91, 98% |
| lost, doubled, quarantined or refused | 0 | 0 | 0 | 0 |
| read while rejoining, p99.9 ms | 50 | **61** | 41 | **89** |
| write of ten edits while rejoining, p99.9 ms | 50 | **341** | **158** | none |
| writers paused by a swap, ms | 5 | 0.6 | 0.6 | 0.6 |
| write to visible, p99 over the run, s | 5 | 4.1 | 3.4 | |
| … in its worst second | | **7.3** | 5.0 | |

No node's own memory passed 1.28 GB.

**The target's own clients miss the guard too.** A fourth round had one edit to a request, and so a tenth of the rate. It took 17.7 s (floor 4.2). While rejoining, reads waited **108 ms** at p99.9 and writes **281**. The worst
came 4 to 7 s after the heal, as in round 3, while [the core was full](45-first-things-first.md#why-clients-wait). We lost one depot's record by our own mistake, so that round is not fully audited: 59 digests were equal, and the increments were 83 short, which the missing depot may explain.

**A swarm's first round flatters it.** In a longer series the difference was 23, 26, 28 and 31 MB, while the net change grew by under 2. Counters gather tallies and pools as the workload comes back to them; locally that [levelled off](48-what-grows.md) a fifth to a third higher. With no compaction between rounds it was 38 to 44 MB, on another swarm and build.
We put that down to its also carrying the previous round's backlog, and expect a depot that is cut off late in an epoch to pay likewise.

### Earlier builds

| Machines | Commit | Round | Seconds | Floor | Received by a returning depot, MB | Lag p99 (worst second), s | Read p99.9, ms |
|---|---|---|---|---|---|---|---|
| 60 with a second core for the load and tunnel | `789b136` | 1: alone, running | 39.9 | 8.6 | 60 | 3.4 (**6.1**) | 28 |
| | `5cb2799` | 2: alone, stopped | 36.5 | 9.3 | 66 | | 16 |
| | `56aca1c` | 3: in touch, running | 40.4 | 9.3 | 41 | 2.8 (4.1) | 16 |
| 30 of one core | `7d42d1b` | 1: alone, running | 52.2 | 8.6 | 64 | 3.4 (**8.9**) | **73** |
| | `8f06ec4` | 1: alone, running | 46.3 | 8.6 | 42 | **6.1** (**19**) | 50 |
| | `8f06ec4` | 2: the same, and a tenth of all were cut off from 20 s to 65 s | 58.9 without them, 84.3 with | | 67 | **16** (**34**) | 50 |
| | `d92ba7d` | 1: alone, running | 32.3 | 8.5 | 40 | 4.1 (**7.3**) | **89** |
| … with single writes, 1,500 a second in all; those away made every write | `7d42d1b` | 1: alone, running | 18.5 | 3.3 | 18 | 1.3 (2.8) | 50 |
| 60 of one core, slow; no compaction between rounds | `3af13b8` | 1: alone, running | 49.2 | 8.6 | 42 | 5.0 (**8.9**) | **89** |
| | `3af13b8` | 2: in touch, running | **69.1** | 9.2 | 55 | 4.1 (**6.1**) | **61** |
| | `3af13b8` | 3: alone, stopped | 37.5 | 9.4 | 53 | | **89** |
| | `74dbcf7` | 4: in touch, running | **82.5** | 9.5 | 65 | 5.0 (**7.3**) | **73** |
| 60 of one core, fast | `7e626fa` | 3: in touch, running | 31.6 | 9.4 | 35 | 2.3 (3.4) | 41 |
| | `9e1bbbe` | 4: alone, running | 39.3 | 9.6 | 54 | 2.8 (4.1) | 50 |
| | `2f868a6` | 6: in touch, running | 35.7 | 9.7 | 41 | 1.9 (3.4) | 34 |

Each is one run, and none lost, doubled, quarantined or refused anything. We spoiled the fast swarm's second round by mixing two builds, which would not trade changes; its writes all arrived in the third.
From 69.1 s to 43.1 in touch is partly [sharing out the scanning](38-sharing-the-scanning.md), and partly a difference of 24 MB in place of 38. We did not separate the two.
`8f06ec4` [refused live changes when a flush fell behind](32-who-gets-the-uplink.md), so losing a tenth has been measured on a sound build only [with less data](#a-thousand-nodes).

### Where the seconds go

**Two phases come one after the other, and on a slow batch each fills a core.** A returning node builds the snapshot on what its clients and the tunnel leave it. If it was alone, it takes in the other returning depots' runs meanwhile, and
swapped about ten seconds later. Only after a swap can the backlog reach those who stayed, as no change crosses between epochs. They were 29 to 42% idle for the first 20 s of rounds 1 and 2, and 6 to 22% for the next.
On the fast batch that second phase was bound by the uplinks instead. The builder [now goes before the runs](45-first-things-first.md), and among 600 the two phases take about as long as each other.

## A thousand nodes

At `8c33a8f`, twenty to a VM of five cores, with a thirtieth of the data and rate: 100,000 documents, and 1,000 single writes a second. Between VMs there was `leo`'s delay and loss, and 300 Mbit/s for each twenty, not checked by a transfer; nodes
on one VM reach each other directly. Polling adds up to 2 s to each time and lag. So this tests the number of nodes, and not the links. All 1,000 were audited after each run, and nothing was lost, doubled, quarantined or refused.

| | Seconds to converge | Lag p99 (worst second), s |
|---|---|---|
| 340 return, in groups of 20, after three hours and three compactions | 12.6 (floor 0.4) | 3.4 (5.0) |
| A rollout, with its swap under load. All folded for themselves, and the vote cost each 0.6 MB | | 3.4 (4.1) |
| 340 return, in touch; a tenth of the swarm is cut off from 4 s to 40 s | 14.0 without them, 50.4 with | 3.4 (5.0) |

The VMs' processors were 71 and 81% busy in the two storms, at the median. **On a quarter of a core each, the guards were missed:** reads and writes waited 131 and 232 ms at p99.9 while rejoining, and 609 of 7,639 swaps paused
writers for over 5 ms, the worst for 146. Peak memory went from 277 to 299 and 438 MB over the three runs. It is probably the relay's tail filling: one such node [levelled off](48-what-grows.md#memory) near 600 MB.

## A split, and a rollout

On 30 one-core VMs under the full load, once each, unless it says otherwise.

- **Three epochs at once** (`8f06ec4`). Groups of 5, 5 and 20 were on three epochs; links were healed and cut three times while compactions went on. All converged 6.9 s after the last heal, with nothing lost or doubled.
- **A rollout** (`d92ba7d`) raised a node's traffic from 256 to 260 kB/s, far under 1% of the snapshot. But folds took from 11 to 82 s, the commit came at 72, and the slowest node was **11 s behind** and falling when the load ended.
  Since then the commit waits longer, and a node whose fold was slow runs the next at full priority.
  On the 60 VMs (`74dbcf7`), folds then took 27 to 133 s, all swapped together, and the lag stayed at 1.6 s. But the load had ended 3 s before that swap, so this shows only the folding.

## Real power cuts

[`tideline-lab check run`](../docs/check.md) held five one-core VMs to the promises while their power was cut, dropping whatever had not been synced, and they were partitioned and paused. Every check held every time,
though those on empty disks and on unshared writes had nothing to judge.

| Commit | Runs | Power cuts (of all five at once) | Partitions | Writes acknowledged |
|---|---|---|---|---|
| `34c8ca6` | 1 | 8 (1) | 4 | 29,847 |
| `51d9833` | 1 | 6 (3) | 5 | 29,885 |
| `74dbcf7`, on `leo`; three cuts were of a node with the only copy | 2 | 11 (4) | 4 | 14,169 |
| `8c33a8f`, likewise, at about 1,350 writes a second | 2 | 12 (1) | 3 | 299,980 |
| `8b48744`, likewise, at about 700 | 1 | 12 (2) | 3 | 123,748 |

## Other cases

Each must be within 60 s or twice its floor. These are single runs on 60 one-core VMs of the fast batch, with the load running, and every audit was clean. `geo` is 20/3 Mbit/s and 1,260 ms; its caps were not checked by a transfer.

| Case | Commit | Documents; writes a second | Seconds | Floor | Read / write while rejoining, p99.9 ms | Lag p99, s |
|---|---|---|---|---|---|---|
| 5 hold the epoch, and 55 fetch it | `b94d1f6` | 3 million; 30,000 | 27.6 | 14 | 41 / **131** (ten edits) | 0.6 |
| 20 empty disks join 40 depots, and take 2.0 GB each | `9e1bbbe` | 3 million; 20,000 until they have | 502 | 356 | | 1.6 |
| `geo`, 20 return | `2f868a6` | 3 million; 3,000 | **87.2** | 21.6 | 19 / 28 | 13 |
| … once tuned, on another batch of VMs | `8b48744` | the same | 53.1 | 21.6 | 41 / **89** | 8.9 |
| `scatter`, 20 return | `2f868a6` | 600,000; 1,500 | 15.9 | 3.3 | 50 / **73** | 1.9 |

**`geo` was bound by round trips:** cores were 60 to 80% idle. It has since been [tuned](46-a-long-path.md), and meets 60 s here, but [not with 600 nodes](#600-nodes). One try before this was spoiled by our script, before anything was measured.

**`scatter` was scaled far down,** on links at full speed, and took 4.8 floors. At full size it cannot keep within two: we [estimate](48-what-grows.md#scatter-at-full-size) 290 s or more, for a floor of 32. `large` misses too, and takes [3.2 to 3.6](59-first-results-one-depot.md#against-earlier-builds).

## A node against the swarm's size

`tideline-lab bench node --depots N --docs 1000 --epoch 2m --window 30s --stages steady` at `9b90537`, once each, on a shared machine. The stand-ins have no votes or presence, and lose no packets.
The line for control is from [the simulation](60-first-results-simulated.md#the-main-job).

![Bytes against the swarm's size](plots/size-bytes.svg)
![Processor against the swarm's size](plots/size-cpu.svg)

## Sizing

Let *C* be the compressed net change during the outage, *f* the share of depots that return together, and *W* the swarm's writes a second. For `freight` at full size, three hours
make *C* = 26 to 30 MB. A rejoin takes at least as long as the links need, and as the slowest processor does.

    U = 0.85 × uplink − 8 W                 bytes a second left for bulk: 1.35 MB on leo at full rate
    D = 1.5 (1 − f) C                       the difference, to each returning depot (1.1 in a swarm's first hours)
    B = 1.3 f C                             the backlog, to every depot

    links      ≈  2 + 30 round trips + max(D / downlink, 1.3 (f D + B) / U)      seconds
    processor  ≈  1.1 to 1.8 seconds for each MB of C, on one shared core with 3 million documents

The constants are fitted to the runs above, which nearly all had the same *C*, and the round trips to the one on `geo`; so take the result as a guide. On `leo` at full size and rate:

| Share returning | The links allow 60 s up to a net change of | One shared core does |
|---|---|---|
| a tenth | about 210 MB | about 35 to 55 MB |
| a third | 75 MB | the same |
| a half | 55 MB | the same |

So **the aim of 60 s for any net change up to 100 MB is not met.** A second core should help more than a faster link. `scatter`'s differences are 2.6 to 3.2 times their net change. The processor's figure is for one-core VMs whose clients stood for ten depots; the 600 took 0.8 to 1.2 s for each MB, links and all. On `geo`, the formula's round trips come to 40 s; it was fitted before the tuning, and now overstates them. There the full rate
would take over half of the uplink; at a tenth of it, *U* is about 0.3 MB a second. A join from an empty disk moves the whole snapshot, about 2 GB: at least 160 s on `leo` for one depot, and eight minutes when a third did it at once.

## What would limit it at 10,000 nodes

This is arithmetic, from the figures here and in [One depot, at full size](59-first-results-one-depot.md).

1. **Everyone holds everything.** At the same load for each depot there are 500,000 changes a second. That is over 20 Mbit/s up on a 15 Mbit/s link, and about two cores.
   The data would be 67 GB, and a fold over two minutes. Only partial replication cures this.
2. **A commit waits for folds,** and a node that is still folding when it comes is out of live sync until it is done. The more nodes, the slower the slowest.
3. **Clocks and cuts have an entry for each writer.** Their traffic is budgeted, so they would be reported less often, and stalls noticed later. Every start adds one [for good](48-what-grows.md#writers).
4. **Presence and the quorum lease grow with the roster.** Word of a depot would be [minutes old](09-finding-the-swarm.md), and each tally of votes 2.5 kB.

## Not measured

- **600 separate machines.** The slowest of 600 one-core VMs would be slower than any core here.
- `scatter` at full data and rate, and live lag while a tenth is lost.
- Five sources, and empty disks, on 600 nodes or on the present build.
- Real hours, which leave a returning node a larger log and overlay; and real satellite links, whose loss comes in bursts.
