# A core with nothing to spare

**Status:** pacing a fetch and padding the log are in use. Waking once for each TLS record was [measured and removed](82-two-heuristics-measured.md), and pausing the scrub [likewise](74-deferred-flushes.md).

**Summary:** on one-core VMs, a returning depot's writes waited 1 to 3 s, because receiving the snapshot took the processor. Of four remedies tried side by side, only one helped: asking for ranges no faster than they can be rebuilt.
We also made the log's fsync cheaper. Writes still waited 192 ms at the 99.9th percentile, against a bound of 50, and we could show no gain overall.

**Background.** The *builder* is the job that rebuilds the new snapshot from the differences that arrive. A *holder* has that snapshot, and a *fellow* is another depot that is fetching it. *Stock* is work that is waiting for the builder.
The *tunnel* is the program that carried each VM's network, on the same core. The *scrub* checks a node's files in the background.

2027-01-04

## The problem
On 60 one-core VMs, a returning depot's writes waited 1 to 3 s at p99.9 while it fetched its snapshot, and its reads 61 to 89 ms. Each VM stood for ten depots, so each request carried ten edits. Nearly every one
shares a document with the one before, so they go one at a time, and an average above 20 ms becomes a queue.

**We could not reproduce it on one machine.** At full size on a pinned core, with a loop device for a disk and another program taking 30%, the worst write took 13 to 61 ms.
That machine was shared, and the same rebuild took from 2.6 to 4.9 s of processor time. So the evidence is from the VMs' own traces and counters:

- **The download took the core.** At 3 to 5 MB/s the tunnel had about 20% of it, the host about 15%, and the builder's own code 3 to 25%. Receiving is the kernel's work, which no
  niceness of ours holds back. The download ended 5 s or more before the build did, so its haste bought nothing.
- **The log's fsync** was over 80% of a write's time in system calls: 2 to 4 ms on average, and up to 78.
- **A link's reader woke for every packet:** 780 times a second, at about 1.5 MB/s.
- Waits for Go's scheduler came to under 10 ms in four seconds of requests, and for locks about 40 ms. We had suspected both.

## Four remedies in one round
The twenty returning depots each ran a combination of four switches, so that every one was on in eight or ten of them. Those that stayed ran a build that could not trade changes with theirs, by
mistake, so only the fetch counts. These VMs were faster than those above. Figures are geometric means over depots, from the start of the fetch to its end.

| Off / on | Fetch, s | Write p99, ms | Worst write | Read p99 |
|---|---|---|---|---|
| **ask no faster than the builder builds** | 17.0 / 17.4 | 82 / **44** | 123 / **81** | 27 / 21 |
| compress hot parts, to write half as much (`HurryBytes` 1) | 16.2 / 18.2 | 49 / 73 | 82 / 121 | 21 / 27 |
| pause jobs while a write is in hand (`e525248`) | 16.7 / 17.9 | 60 / 61 | 103 / 96 | 22 / 27 |
| compile with the VMs' own profiles (`-pgo`) | 16.9 / 17.6 | 54 / 70 | 90 / 116 | 23 / 25 |

We kept the first (`98a6163`). The last two happened to fall on slower machines, but neither showed a gain on our own machine: beside a plain build on one core, the profiled one
took 15.8% of it against 15.9% to keep up with 30,000 changes a second, and 0.28 s against 0.26 s for a small rebuild.

**The pacing had a flaw, which we committed.** It leaves sources idle, and a fetcher asked idle sources again for whatever was overdue elsewhere. Now nothing is repeated while half a second's work is in stock,
and fellow fetchers are not asked either, since serving costs them the core that they are building on (`659bfdc`). Simulated, with 40 holders and 20 slow builders:

| | Slowest, s | Bytes over the difference | Served by fellows |
|---|---|---|---|
| no pacing | 15.1 | 1.01 | 27% |
| pacing | 14.4 | 1.12 | 19% |
| **… and stock** | 14.8 | 1.00 | 5% |

With five holders and 55 fetchers it was 22.7 s before and 22.8 s after, and on `geo` 23.7 and 24.0. The price is that each holder makes half as many differences again.

## A cheaper fsync (`7e626fa`)
An fsync that makes a file longer must commit the file system's journal too. Appending 3 kB took 1.06 ms at the median, and overwriting 0.70; on a loop device, 2.91 and 1.22.
So the log is padded ahead. Each byte is then written twice, so a log whose fsyncs are large is not padded. We first padded with zeros, and a test objected.
Zeros are what a crash leaves, so a sound log looked as if its last write had been cut short.

## One wake-up for each record (`5922419`)
TLS can do nothing with part of a record, so the socket follows their lengths and sets `SO_RCVLOWAT`. Receiving 5 MB that came a packet at a time took 241 to 265 ms of an idle
core before, and 63 to 70 after. On a core that two builders kept full, we saw no difference. A short sleep between reads would not have done: each of a dozen links brings only one packet in 11 ms.

## All together: the guard is still missed
One round on the faster VMs at `9e1bbbe`, each depot cut off alone, converged in 39.3 s. While rejoining, reads waited 50 ms at p99.9 and **writes 192 ms.** Swaps came at 14.7, 19.7 and 24.1 s
(least, median, most). A returning depot served 0.3 MB of snapshot at the median, against 15.4 in the round before. We have no sound round of this kind on these VMs from before the changes,
so **this shows no gain in time or in the guard.** The spoiled round above had swaps at 14.3, 18.5 and 20.3 s, and write waits of 131 ms, with a somewhat smaller difference.
Returning depots still send each other their backlogs while they build, and the loop takes those in at full priority. That is where we would look next.

## Why the slowest swap is late
Mostly, its machine is slow. The load generator does the same work everywhere, yet took from 6 to 11% of a core, and that correlated with the time to fetch at 0.56 in one round and 0.91 in another.
The builder gets only what is left over, so it loses more than in proportion. What a depot uploaded did not explain it (0.01 and −0.80).

In a larger swarm there is another cause, which we reasoned out and did not measure: somebody is always scrubbing, and would share the remainder evenly. The scrub now stops for a rejoin.

## Tried, and left
- **Lower priorities,** in single runs beside a program that took 55% of the core. Write p99 was 23 ms at niceness 5 and 108 ms at 19. With `SCHED_IDLE` it was 19 ms, but the job did a sixth of the work.
  Slices of 100 ms, meant to let everyone else preempt the job, gave 192 ms. And where each program has a scheduling group of its own, as on the VMs, a thread's priority counts only within the node.
- **The builder is no cheaper.** Its profile is flat, and the best that we saw would be worth 2 to 5% each: reading seals ahead, and leaving `Finish`'s tidying to the next fold.
- **Keeping up is hardly cheaper.** A link's dictionary now grows by doubling and keeps some bits of each hash (`6f907a5`). `BenchmarkLinks` used 7% less processor time on `scatter`, set-up included, and the same on `freight`.
  Huffman coding is 9% of a node's time on the VMs, but only longer batches would save them, and those add to the lag.
