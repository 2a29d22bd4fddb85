# The job, the target, and why 60 s depends on bandwidth

**Status:** the target still stands. [The results page](../docs/results.md) says how near we are to it.

**Summary:** 200 of 600 depots return at once after three hours, and all must agree again within 60 s. Sending whole snapshots, or the missed history, would take six to ten minutes on satellite uplinks.
So only the net effect of the missed changes may travel, and every time that we report has a *floor* beside it: the least time in which the links could carry those bytes.

2027-01-04

**The job.** Depots that were cut off through one or more compactions rejoin, keep every write, and keep answering.

**The target.** 600 depots, 200 of them returning at once after 3 hours and 3 compactions; 3 million keys, 4 GB; 30,000 writes a
second in all; one core and 4 GiB each; links of 100 Mbit/s down and 15 up, with a 90 ms round trip and 1% loss. All must have the
newest epoch and every write within 60 s of the heal. Meanwhile nothing is lost, doubled or refused, local requests stay under 50 ms
at p99.9, a swap pauses writers for under 5 ms, and live sync among those who stayed holds 5 s at p99.

## What the arithmetic rules out

In a swarm with no fibre, every byte that one depot receives another has sent. So the scarce thing is the sum of the uplinks: 400 × 15 Mbit/s
is 750 MB/s at the heal, less what live sync takes.

| A returning depot gets | Bytes each | For 200, from 400 uplinks |
|---|---|---|
| the whole snapshot, compressed | 1.4 GB | 6 minutes |
| the others' history: 216 million changes at 10 bytes | 2.2 GB | 10 minutes |
| the net change (25 to 100 MB, in prototypes that were not kept) | 25 to 100 MB | 7 to 27 s |

The other direction is worse, because all 600 need it, and each can on average receive only as fast as it sends. The returning depots'
history is 108 million changes, 1.1 GB to every node: ten minutes. Its net effect is some tens of megabytes.

So only net effect may travel, in either direction. And no design can promise 60 s outright. The floor is

    max( what one depot needs / its downlink,  what all depots need / all uplinks )

and we report it beside every time. We promise 60 s where the compressed net change is at most 100 MB, and otherwise aim at twice the floor.

## What it rules in

- Connected nodes must build each epoch themselves, so a snapshot must be a pure function of a cut.
- A change must keep its meaning on any epoch, or a rejoin would have to rewrite it, and would no longer be harmless twice.
- Nothing may hold the data set, or a rejoin's backlog, in memory.

## The baseline

Version 0.1.0, commit `967ae79fbb17e24eded1ad81a11e3ac137151a91`, is the first that did all of the job and passed the black-box check. Later versions are timed against it with [the benchmark](../docs/bench.md).
