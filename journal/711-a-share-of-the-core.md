# A share of the core for each, and a queue for each source

2027-01-10

**Status:** in use.

**Summary:** a group of writes ends after 50 ms. A flood waits, and is refused, in a queue of its own key or client. While clients crowd the core, they stand still for up to three fifths of each 40 ms.

## Why writes waited for a minute

[On 600 nodes](653-600-nodes-again.md), those that had lost much of their core made writes wait up to 64 s. The records of the worst one show that its reads were prompt, with a median of about 20 ms. Nine in ten of its writes took over 3 s, and they ended together, about once in 5 s.

One goroutine stages all the writes that wait, as a group. It had a seventh of what was left of the core, since that many threads were ready to run. A group that took long gathered a longer one, up to the 500 that the benchmark has in flight.
A group has one view. From reading the code, readers then move a cached document past that view, and the group must read it afresh. So being behind made each write dearer. We did not reproduce that last step.

A group now ends after 50 ms, or after as long as the disk takes to sync if that is more. The keys that it has served go to the back of the queue, so a thousand writes to one key delay another by one group.

## Who gets the core

Every request is a goroutine. Under a flood the loop waits its turn among thousands, and then runs as one of eight threads. A job has a third of one thread's weight.

| Option | |
|---|---|
| Lower the priority of the clients' threads | It does nothing for the wait in Go's own queue. Only root could undo it, so a node that is catching up would starve its clients |
| Lower the rate at which requests are let in | At 110 µs each, refusals alone can fill the core |
| [Hold refusals back](174-probing-an-overload.md) | It shuts out health checks |
| **Clients stand still for part of each 40 ms** | Chosen. They stop as their connection is read, so refusals count too |

The loop's part grows while it is busy or late, to two fifths. Long jobs add a fifth. Nothing is kept unless clients have over three more goroutines ready to run than there are cores, so an ordinary load never stands still.

The goroutine that makes the writes stands still for only half as long.

### Figures

Each is one run, on a machine that was busy with other work and lost up to a third of its time to the host. The rows of a table were not all run at the same time.

`bench busy --docs 600000 --minute 8 --flood N` sends batches of ten for a minute, beside the live traffic of 600 writers and one depot's ordinary clients. The node can make about 500 of them a second.

| | Flood, a second | Changes passed on, s late | Ordinary writes: typical, slowest, s | … failed | Flood made, a second | Peak, MiB |
|---|--:|--:|--:|--:|--:|--:|
| `e5d8ad3b` | 3,000 | 16.5 | 5.0, 21.8 | 248 | 566 | 937 |
| Clients stand still, but not the goroutine that writes. One host for all | 3,000 | 16.8 | 3.5, 17.8 | 123 | 661 | 801 |
| That goroutine stands still as long as the rest | 3,000 | 26.5 | 1.8, 30 | 65 | **11** | 885 |
| `e5d8ad3b` | 2,500 | 27.2 | 5.4, 21.9 | 249 | 396 | 898 |
| **It stands still for half as long,** beside the row above | 2,500 | 14.8 | 0.28, 1.1 | 0 | 263 | 741 |
| … with the cheaper live changes of protocol 12, and the relay's inbox | 2,500 | **0.2** | **0.06, 0.5** | **0** | 586 | 728 |

From the third row on, the ordinary clients dial from an address of their own, so the queue for each client has a part in those gains.
The third row was a wrong guess: that goroutine woke behind thousands of requests that were only to be refused, and got 6% of the core.
The loop had 21% of the samples before, and 25% now. So **the share alone did not keep this node level.** It needed the cheaper changes too.

`BenchmarkOverloadedSwarm` floods three real nodes at once for 30 s, on a core each.

| | `e5d8ad3b`: twice its capacity | five times | Now: twice | five times |
|---|--:|--:|--:|--:|
| Capacity, batches a second at each node | 1,525 | 1,516 | 1,343 | 1,380 |
| Made, % of that | 68 | 44 | 66 | 45 |
| A refusal: typical, slowest 1%, ms | 5, 1,260 | 45, 2,664 | 14, 1,677 | 67, 2,297 |
| Not answered in 3 s, % of those sent | 4 | 26 | 0 | **18** |
| Level after the flood, s | 3.6 | 2.6 | 0.6 | 3.1 |
| Peak, MiB, of a budget of 768 | 740 | 792 | 738 | 728 |

**At five times its capacity, a node does not refuse everything quickly.** Refusals then need about 60% of its core. The flood's clients also gave up on any request beyond 5,000 in flight at a node, and those count as unanswered.
The capacity measured 10% lower. We have not found out whether that is the jobs' fifth, another change, or the machine.

**A node with 60% of a core,** under the target's load and with a compaction begun:

| | Had, % of a core | Late, s | Writes: typical, slowest, s | Failed | The fold had |
|---|--:|--:|--:|--:|--:|
| `e5d8ad3b`, minute 8. The ballot never began a fold | 58 | 24.5 | 0.03, 0.3 | 0 | |
| Now, minute 25 | 50 | 0.3 | 0.07, 1.6 | 0 | 13% of that |

Such a fold would take minutes, so in a swarm the node [fetches](710-a-slow-fold-fetches.md). Most of this gain is from the cheaper changes, and from the upkeep that now waits.

## A queue for each source

A request waits among those for its key, then among its client's, and then among all. Each is [the same queue](126-overload.md) as before, so each finds its own overload. Reads by key had no queue at all.
In a model of a node that does 1,000 requests a second, a flood of 5,000 has most of its own refused and none of another's. That other waits at most 10 ms behind reads of one key, 0.6 s behind writes of one key, and 1.6 s behind a client's writes.

The Go client ignored `Retry-After`, and came back after 12 to 25 ms. It now waits as long as it is asked, and up to twice that. A Redis client is still never refused: it has one pipeline in flight, so waiting slows it.

## Narrow paths

A node whose loop was behind stopped reading its links. The transport took that silence for a stall, found that a second connection worked, and made its packets smaller once the link had timed out. Silence now counts only while the link is being read.

## The wait around the swap

In the three seconds after it, the median node of the 600 had seven threads ready to run, where it had one or two. Some logged that the lock on peers' changes had been held for over half a second. A checkpoint takes that lock and then waits for the group of writes in hand.
So we think that the eight readers and the one writer were all loading busy documents into the emptied cache, from tables that mixed the folded history with five minutes of newer changes. **That is an inference:** we have no profile of those seconds.

`bench busy --docs 600000 --minute 25 --compact` shows the same wait on one node. These ran side by side, once.

| | `e5d8ad3b` | Now |
|---|--:|--:|
| The fold, s | 37.4 | 20.5 |
| The longest read in the 10 s after the swap; the longest write, ms | 1,278; 1,225 | 66; 89 |
| Peak, MiB | 983 | 776 |

That is the work of several changes. A group ends after 50 ms, tables within the cut are neither merged nor read, busy documents load faster, and upkeep waits.
An earlier run, without the holding back of merges and upkeep, had 300 and 679 ms. The cache is still emptied at a swap.

## The 1.7 GB

One node had 730 MB in use after its fold, and about 1,000 resident. Memtables had 175, the cache of documents about 130, the indexes of two snapshots 87, and the table of keys for runs 59.
The median node grew by 4 MB a second for as long as it folded, from 708 MiB to 1,190. That is about the rate at which memtables fill. A fold's view keeps up to three that were there when it began, a ballot pins three newer ones, and two are in use.
The node that reached 1,750 was still folding after five minutes, and then fetched as well. The collector adds a quarter of all that, or twice what it must scan.

So a compaction costs at most six more memtables, or half of the budget, and reaches that only after two minutes. A node should now fold for about one at the most. In the runs above, a compaction peaked at 776 MiB with a whole core, and 972 with half of one. **No new bound is enforced.**
