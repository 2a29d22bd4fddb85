# On real machines

**Status:** a record, from the first design. [Entry 54](54-first-results-on-vms.md) has the figures, and [entry 62](62-one-rig.md) the rig that replaced this one.

**Summary:** we could not get 600 machines, so each of 60 VMs stood for ten depots, and later 75 VMs ran eight nodes each. Rejoins took 24 to 83 s.
We had expected fetching the snapshot to take longest, but spreading the returning depots' own writes did. Slow folds also kept nodes out of live sync, which no simulation had shown.

**Background.** The VMs' network ran through a program on each VM, called *the tunnel* below, which took its share of the processor.

2027-01-04. The figures are in [A swarm on separate machines](54-first-results-on-vms.md).

## The problem
The target is 600 one-core machines. We could get about 60. A first round on 60 one-core VMs, with 5,000 documents each,
had taken 10.7 s, but it moved a tenth of the bytes over links of full speed, and so said little about the target.

| Option | |
|---|---|
| A tenth of the data, and links a tenth as fast | Keeps the floor. But building a snapshot becomes ten times cheaper, and that was the cost that we most feared |
| Ten nodes to a machine | 23 GB of disk and about two cores of live sync on each |
| **Each depot stands for ten** | Chosen. Every node holds, receives and folds what it would among 600 |

The price is ten times the clients. In a rehearsal on one shared core, 500 reads and 500 writes a second took 37% for the node and about 30% for the load generator, before any
syncing. So each VM had two cores, with the node held to one. That flatters the clients' waits: on one-core VMs, with a tenth of the load and an older build, they had been 281 to 500 ms.

## What we expected, and what we found
We expected the fetch to dominate. For the median depot it is under half. Three rounds took 39.9, 36.5 and 40.4 s against floors near 9 s, and in each the backlog took 20 s or more.

- **The backlog waits for the swap,** since nodes sync only within an epoch. Sending it sooner could overlap the two phases, but that rule is a fixed part of the design.
- **Runs are loose.** They took three times their net change on the wire, where differences take one and a half. Live links also resent 8 and 14% of their bytes on the two nodes that we looked at,
  with 1% loss; bulk links resent 1 and 5%. We suspect that runs overrun the uplink. Neither has been changed; packing runs as tightly as differences might save 10 s.
- **Staying in touch did not help.** The returning depots were done by 24 s, but the others needed the same bytes.

## A rollout broke the bound on lag
With nobody away, one compaction under full load gave a p99 of 8.9 s. Folds that take 6 s on an idle node took 10 to 39 s beside the clients and with a backlog to fold in. The epoch was committed at 25 s,
and the two slowest nodes were then out of live sync for 14 s. No simulation had shown this, since a fold's processor time is not simulated.

Since 56aca1c the commit waits while votes keep coming, for up to 45 s. With that, p99 was 1.6 s, the commit came at 35 s, and all swapped within 0.2 s of one another. The slowest machine's node was down in that run, by a slip of ours, and
in the run before its fold had outlasted the wait. So the fix is shown for nodes that fold within it, and no further.

## Runs that we spoiled
- The first rollout after that fix was watched for 52 s, and ended before the commit. Its p99 of 1.6 s shows nothing about the swap.
- The first `geo` run had no outage left to recover from: its swarm had been healed early, along with another on the same machines. It took 12.8 s, but no log showed a fetch. Done properly, it took 35.2 s.
- 1,000 nodes came last, 17 to a machine. They joined and compacted, and then we ran out of time.

*Later:* on one-core VMs under full load, folds took 12 to 65 s, and the two slowest of 25 outlasted the wait. It is now up to 30 s for each next vote, and two minutes in all. Waiting costs only whoever asked.

## Again, on one core

Next we had 30 machines, and later 60, this time with one core for the node, its clients and the tunnel together.
On the 30, halving the runs and [sharing the uplink better](32-who-gets-the-uplink.md) were among many changes that took a round from 52.2 s to 32.3, one run each, and moved the bottleneck from the links to the processor.

On the 60, depots in touch took 69.1 s. **A wrong guess:** the profile showed a census of conflicts using as much processor as the snapshot's builder, so we stopped it and expected to pass.
The next round took 82.5 s. The census was a real flaw, but the time goes after the swaps, in spreading the backlog, which we had not profiled in that case. The rounds also differ in the swarm's age,
which doubles the differences. We should have run each case on a fresh swarm and on an old one.

## 600 nodes at last, on 75 machines

We still could not get 600 VMs. We had 75 of eight cores, and gave each node a core and a capped link of its own. That keeps the target's clients, writers, voters and hops, which standing for ten had not.
We expected more hops and a slower slowest node to cost time. It took [24 to 37 s](54-first-results-on-vms.md#600-nodes), less than on 60: a depot's own clients are a tenth of the work, and these were faster cores. We cannot say how much is due to which.

Nine tenths of the first round's slow reads came within four seconds of the downloads' start. We first blamed the builder's writes, but those went on for ten. Traces showed the whole process off its core, and the kernel's showed the VM's one tunnel
busy for two thirds of the time, on the nodes' cores. With the returning depots spread over the VMs, reads' p99.9 went from 158 ms to 34 and 41. That fits, without proving it. It changed the rig and not the system, so both are reported.
