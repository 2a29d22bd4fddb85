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
