# What a returning depot spends its core on

**Status:** in use since `28568c4`.

**Summary:** at full size the second design first rejoined more slowly than the first, in 55 s against 37. The rejoin itself was not the cause. Work that could have waited
shared the one core with it. That work now waits, or costs less, and the same run takes about 33 s.

## The problem

We sampled the whole core of four nodes through a return of `freight`, kernel included. These are one returning node's processor seconds, in the 75 s around the heal.

| Work | Seconds | Did convergence need it? |
|---|---|---|
| its clients | about 12 | no, but they cannot wait |
| building the snapshot | 9.4 | yes |
| unpacking, applying and flushing runs | 9 | yes |
| the garbage collector | 6 | some of it |
| merging the overlay's tables | 4.4 | no |
| searching for documents that will expire | 3 | no |
| withdrawing its beaten values | 2.5 | no |

The kernel shares a core evenly among background jobs. So the unpacking, for which everything waited, got a quarter of what was left.

## What we changed

Each row is one run of the same seed: 30 two-core VMs with injected delay and loss, one core for each node, and a heal 59 minutes into an epoch.
The first two rows used one set of VMs, and the rest another. VMs differ in speed, so a step of a few seconds proves little.

| Build | Converged, s: median node | last node | Peak memory, MiB |
|---|---|---|---|
| the first design (`d43f095`) | 30.1 | 37.1 | 1,215 |
| the second design (`52d3de2`) | 35.6 | 55.0 | 893 |
| merges wait; cheaper withdrawals and collections; backlogs leave only after the swap | 71.2 | 71.8 | 790 |
| and short values are withdrawn later | 33.0 | 37.6 | 737 |
| and a node's own backlog is packed first; the search for deadlines waits | 26.6 | 33.2 | 758 |

The last row also has the [smaller coding of live changes](69-naming-what-a-value-replaces.md).

**Upkeep waits.** While a node is catching up it starts no merge until it has over 16 tables, and no search for deadlines. So its watchers may hear late of a document that expired meanwhile.
[Entry 74](74-deferred-flushes.md) deleted a wider rule that also put off flushes. That one cost memory, and this one does not.

**A small swarm withdraws its short values later.** The third row was much worse, and showed why. Until then, returning depots had traded their backlogs before their swaps, and so by accident before
[withdrawing their beaten values](66-beaten-values-go-home.md). Once that was mended, the whole swarm waited for the slowest depot's withdrawals. They took a fast core 4 s, and the slowest node about 50.

Withdrawing a value costs one processor about 50 µs, in which an uplink carries 80 bytes. The saving is the value's bytes for every depot that returns with it, since they share the swarm's uplinks.
So a value is withdrawn before the backlog leaves only if its length, times the number of depots, is over 400. With 600 depots that is every value, and with 30 it is those of 14 bytes or more.
The others are withdrawn once the node has caught up. The 400 comes from this arithmetic, and has not been tuned.

**A node packs its own backlog before it unpacks another's.** Nobody else can pack it, while a run is passed on without being unpacked.

**Withdrawing reads each document once.** It used to read it three times, the last while clients' writes waited. That was the 1.5 s that a write took at p99.9.

**The collector visits less.** A snapshot's index was 200,000 small objects, and is now three. A read that misses the cache costs 600 ns on these VMs. Collecting fell from about 6 s to 2.

## What did not help

We gave a quarter of the nodes in one run each combination of two settings. Neither made a difference that showed above the spread between VMs, and neither was kept.

| Setting | Why it looked promising | Processor at rest, with and without |
|---|---|---|
| Huge pages for the heap | a random read fell from 590 ns to 380 | 40% and 40%, with 30 MiB more memory |
| Three of Go's processors instead of eight | fewer collector threads against a client's request | 42% and 38%; the longest waits were alike |

We had also suspected the collector of thrashing at the [memory budget](73-one-memory-budget.md). It took a ninth of the core, which was too much, but was not the regression.

## What is left

- **The return is bound by the returning node's core.** It needs 8 s to build the snapshot and 7 s to take in the runs, on the half of a core that clients and live sync leave.
  A fifth to a third of the building is the kernel finding fresh pages for the new files.
- **Putting off merges has a price that we have not measured.** A read looks into every table, and on [`scatter`](236-the-results-of-earlier-builds.md#thirty-nodes) a node catches up for minutes.
- **Writes miss their guard.** In a trace, the collector's marking took 120 to 260 ms each time, about once a second in a storm, and a write needs several turns on the core.
  The other long waits were for the watchers' lock, which a backlog held for up to 156 ms. It now lets go every 2,048 keys. [Entry 107](107-where-a-slow-request-waits.md) goes on from here.
