# First things first, on one core

**Status:** the first three changes are in use, and since `11c15a4` a returning depot sends no backlog at all until it has swapped. The fourth was [measured and deleted](74-deferred-flushes.md).

**Summary:** on one core, four kinds of work compete during a rejoin, and we had ranked them by accident. We put rebuilding the snapshot ahead of other depots' backlogs, and moved the unpacking of backlogs off the thread that relays live changes.
Live changes arrived sooner, but the rejoin was no faster. Clients still waited too long, because a VM whose core is full at times stands still for 100 ms.

**Background.** The *loop* is the one thread that runs a node's protocols, and a *job* is background work beside it. The *builder* is the job that rebuilds the new snapshot. *Fellows* are the other returning depots, and *runs* are their backlogs.
A run that waits its turn is *parked*. *Lag* is the time from a write until it shows on another depot.

2027-01-04

**The problem.** On one-core VMs a returning node's builder got a quarter of the core or less, live lag reached 7 s in a storm's worst second, and clients met stalls of up to 500 ms that we could not explain.
Four kinds of work compete: clients, live changes, the builder, and the backlog with its upkeep. We had ranked them by accident: whatever ran on the loop came first.

## What we changed

1. **The builder goes before fellows' backlogs** (`8c178a2`). Nobody who stayed can have a depot's writes until it swaps, so unpacking its fellows' runs first only delays that. Holding runs back for the whole fetch would
   waste idle uplinks where the links are the limit. So they wait only while the builder has ranges waiting to be built.
2. **Runs are unpacked by a job** (`43a0440`). We had [passed this over twice](39-taking-in-a-backlog.md), as it saves nothing on one core. But a trace on a slowed core showed calls waiting up to 600 ms for the loop while runs came in, and every live change
   that passes through a node waits for its loop. The changes that follow a run now wait with it. This replaced the limit on runs' share of the loop, which had never been shown to help.
3. **A memtable's index grows in small steps** (`3510d0d`). Traces showed reads and writes waiting 20 to 37 ms for its lock. Adding 600,000 keys, the longest hold fell from 20 to 29 ms to 2 to 4, in three runs each.
   A backlog goes in no slower (368 to 466 ns a row, against 379 to 476), and live changes 3 to 6% slower (one run).
4. **Flushes and merges wait for the rejoin** (`f66c030`), for up to two minutes. In a profile of a returning node they took 1.2 s of 15, and its runs under 1. The store's own [respite from flushing](39-taking-in-a-backlog.md) was meant to prevent that, but it ends at a lull of 2 s, and we suppose that a slow node has many. **We have not measured this change by itself.**

## Measured

One swarm of 30 one-core VMs, each depot standing for twenty, one round after another. Ten return, each alone, with the load running.

| Round | Build | Difference, MB | Swapped: first, median, last, s | Converged, s | Lag p99 (worst second), s |
|---|---|---|---|---|---|
| 1 | before (`aef30bf`) | 19 | 21, 30, 43 | 53.5 | 3.4 (6.1) |
| 3 | the first change, and [quicker unpacking](49-a-number-as-one-symbol.md) (`b98ceee`) | 23 | 14, 24, 39 | 52.4 | 6.1 (13.1) |
| 2 | … and the second (`43a0440`) | 22 | 14, 23, 28 | 55.4 | 2.3 (4.1) |
| 4 | … and the third (`8234c3e`) | 25 | 21, 28, 44 | **over 69.5** | 2.8 (8.9) |

**This shows no gain in time.** Swaps came sooner, and the slowest returning node then had as much left to do. The lag at p99 is better with the second change, and worse with the first alone, which crowds all the runs into the time after the swaps.
It is a poor comparison: the swarm [aged](48-what-grows.md) with each round, some nodes were being traced, and after the first round our load generator started late and was catching up at the heal. The fourth change came from round 4's profile.

Alternately on an idle 32-core VM, nine depots with a fifth of the data, `aef30bf` against `8234c3e`: 6.20, 6.01 and 5.57 s against 5.56, 6.03 and 5.29. Lag p99 was 734, 413 and 341 ms against 281 each time.
Writes while rejoining waited 41, 61 and 50 ms against 50, 73 and 50, so no better. Where the links are the limit, the second change costs nothing: 120 simulated relays took 17.1 and 23.8 s before, and 17.2 and 24.0 after.

A review found three flaws in the second change (`c472331`): a node could call itself current with a backlog parked, the gate could give up on a change that was parked, and one job had no bound in unpacked bytes.

## Why clients wait

There is no single stall. In eight seconds of one returning VM's kernel trace, the core changed threads 12,000 times a second, and went to:

| The network's tunnel | The load generator | Our probes | The node: clients and loop | The node: builder and other jobs | Other, and idle |
|---|---|---|---|---|---|
| 22% | 11% | 7% | 28% | 28% | 4% |

A slow request's thread is ready to run and is not running, a few milliseconds at each of many steps. And **a VM whose core is full loses about a tenth of it to the host, and at times stands still for 100 ms,** as a real-time thread that only sleeps could see.
At a first look, nearly all slow reads fell in those gaps. No order of work inside the node can cure that. Leaving the core a fifth idle might, but would cost a builder with 28% most of its share. Not built.

**Wrong guesses.** We blamed the collector, and the two small objects that a snapshot keeps for each block. Gathering those into arrays took the collector's marking from 3.5 ms to 2.6, and we threw that away uncommitted.
Go's monitor thread wakes 1,000 times a second on a busy node, for 1.9% of a core; a timer slack of 1 ms made that 0.8%, but the program would have to start itself again to set it.
