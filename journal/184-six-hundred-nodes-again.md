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
