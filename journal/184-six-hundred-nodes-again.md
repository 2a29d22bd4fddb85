# Six hundred nodes again

2027-01-08

**Status:** the questions are written; the runs follow.

**Summary:** one machine holds 60 depots of the real size, with a tenth of the data. The target is about 600 with all of it, so only many machines can say whether it is met.

## The questions

1. Do 600 real voters still found a swarm, compact and rejoin? Seats, hand-ins, proofs and the lists of values kept aside are all newer than the last such run. Does the benchmark outlive a real machine's loss?
   Six hundred idle nodes need more than 32 cores, so this takes 16 eight-core machines, and almost no data.
2. Can an eight-core machine hold six full-size nodes, each on a core of its own, with their load and links on the other two? The last run had eight, and so gave each node only 0.7 of a core. Five machines answer that.
3. With short sums and runs read in place, how long does the last of 600 nodes take on `freight`, and what is it waiting for?

## Six hundred starved nodes

At `dc6ee253`, with 60,000 documents and 600 writes a second, each node had 0.14 of a core. The swarm was founded, made its epochs, and the benchmark outlived a machine that we destroyed.
But **the return never ended.** A node needed about 1 MB, and yet each sent 350 kB a second for six minutes, three of them after the last write. That raises another question, for the same machines with profiles: what are those bytes?
They were [searches for routes](185-searches-that-swamp-the-swarm.md).

## Six full-size nodes on a machine

Thirty nodes on five machines, at `dc6ee253` with seed 2102, a day old and healed 30 minutes into an epoch: 28.7 s for a floor of 9.8, and 23.3 at the median, with a clean audit.
The load's two cores were at most 84% busy in the return, and a machine used 7.5 GB of disk. So six fit. But the hypervisor withheld up to half of the cores' time in the worst second. Reads waited 41 ms and writes 105 at p99.9.

That 600 nodes showed a fault which no smaller swarm had is a reason not to wait. So one more question comes before the third: with a core each and all the data, does that cure hold, and what else appears only at 600? That run is also the baseline for the third.

## The baseline at full size

At `62b4e4f0`, on 100 eight-core machines with six nodes each, with seed 11, a day old and healed 30 minutes into an epoch. No machine was lost, and the audit was clean. It cost about 240 core-hours.

| | |
|---|---|
| converged: first, median, last | 58.1, 58.9, **123.0 s,** for a floor of 10.0 |
| swapped: first, median, last | 18.0, 21.9, 50.0 s |
| the difference | 64.6 MB, where the rig gave 45.7 |
| read and write, p99.9; write to visible, p99 | **60 and 144 ms;** 2.3 s |
| peak memory | **1,066 MiB** |
| an hour's fold under load | 13 s at best, and 22 at the median |

- The uplinks were full for 38 s. After that the returning nodes' processors were the limit, for 15 to 85 s more.
- A node that stayed used 0.4 of its core before the heal, and 450 kB a second each way.
- One returning node spent 7.9 s of processor time on the rebuild. In the next 20 s it spent 3.9 on taking in runs, 2.9 on their keys, and 3.8 on the loop.
- The machines are uneven. During the return the hypervisor withheld 1% of the best one's time, 10% of the median's and 55% of the worst's.
  A node on that one took 48 s to fetch and 6 s to sift, and every other node waited for its backlog. That is why the first and the median are so close.
- The last node was on an ordinary machine, but got only 0.5 to 0.7 of its core. We suppose that the machine's own network took the rest, and did not prove it. Clients and live sync left it little.
- Inside two traced nodes, the slowest of 1,000 writes took 27 and 38 ms. Half of the slowest hundredth's time was in `fdatasync`, and about half of them met a collection.
- `ask` carried 3 MB for a node in the whole run. But no depot died, so this does not test the cure.
- Fourteen warnings showed a small fault: a segment that was removed just before its check stayed in doubt for ever. That is fixed.
