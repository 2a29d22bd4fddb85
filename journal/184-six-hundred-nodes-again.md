# Six hundred nodes again

2027-01-08

**Status:** `freight` meets its target. `scatter` and `contend` do not, so the fifth question is open.

**Summary:** one machine holds 60 depots of the real size, with a tenth of the data. The target is about 600 with all of it, so only many machines can say whether it is met.
The last node took 123 s before short sums and runs read in place, and 39.3 s with them and with more of its core. With half the difference and a denser live stream it took 23.2 s.

## The questions

1. Do 600 real voters still found a swarm, compact and rejoin? Seats, hand-ins, proofs and the lists of values kept aside are all newer than the last such run. Does the benchmark outlive a real machine's loss?
   Six hundred idle nodes need more than 32 cores, so this takes 16 eight-core machines, and almost no data.
2. Can an eight-core machine hold six full-size nodes, each on a core of its own, with their load and links on the other two? The last run had eight, and so gave each node only 0.7 of a core. Five machines answer that.
3. With short sums and runs read in place, how long does the last of 600 nodes take on `freight`, and what is it waiting for?
4. With half the difference and a denser live stream, is that 25 s? Do spare copies, or the leader's wait for closed totals, cost anything that only 600 show?
5. Does a homecoming reach its targets at the only size at which it should win, on `scatter` and on `contend`?

## Six hundred starved nodes

At `dc6ee253`, with 60,000 documents and 600 writes a second, each node had 0.14 of a core. The swarm was founded, made its epochs, and the benchmark outlived a machine that we destroyed.
But **the return never ended.** A node needed about 1 MB, and yet each sent 350 kB a second for six minutes, three of them after the last write. That raises another question, for the same machines with profiles: what are those bytes?
They were [searches for routes](185-searches-that-swamp-the-swarm.md). At `55d9b3ad` the same run, with a machine destroyed at the same step, converged in 21.8 s with a clean audit.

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

## With short sums and runs read in place

At `0ee0889e` the last node took 39.3 s, and the median 30.9. [The results](236-the-results-of-earlier-builds.md#six-hundred-nodes) have the table. It cost about 210 core-hours.

**The two runs differ in their machines too, so the gain is not all the code's.** We found that a machine's disk and tunnel interrupt its last two cores, which the baseline had given to the returning nodes.
So this run had five nodes on each of 120 machines, on the first five cores. Journal [190](190-short-sums.md) and those after it have each change's own gain, on one machine.

| A returning node, at the median | Baseline | Now |
|---|---|---|
| the difference | 64.6 MB | 47.9 MB |
| its core, while the runs came | 0.8, which was all that it could get | 0.45 to 0.7 |
| its uplink was full until | 38 s | 33 s |
| nine in ten said `current` after | about 77 s | about 38 s |

### What was left

- **The difference is twice the rig's,** which gives 23.6 MB. That is 8 MB of every uplink, or about 6 s. It shows on one machine: `--depots 72 --scale 0.024 --link-scale 1 --moment 0.5 --seed 11` gives 0.98 MB, which is 41 at full size.
  There, about 78,000 fresh entries travelled in records and 45,000 as cells, where the rig has 24,000 and 64,000. The records also listed 22,000 running totals and sums that the receiver had already, and the rig's list almost none.
  We have two guesses, and tested neither. A writer's closing of its totals may miss the cut in a large swarm, which the rig never lets happen. And withdrawals of values that were beaten during the ageing may spill into the outage's epochs, since a played hour lasts under a minute.
  [Journal 240](240-why-the-difference-was-twice-the-rigs.md) has the causes.
- **Live sync takes 520 kB of each 1,800 a second** before the heal, where the baseline took 450.
- The rebuild took 6.8 s of processor time, and filled the core from 4 to 15 s. Backlogs start only after it.
- Writes waited 379 ms at p99.9. On two machines the benchmark's own small sync took 0.6 and 1.0 s, and their nodes had the longest waits, of 1.2 s. On the median machine the longest was 65 ms.

## With half the difference

At `be7a5cec` the same command took 23.2 s, and the median node 20.4. [The results](../docs/results.md#six-hundred-nodes) have the table. It cost about 180 core-hours.
**Part of the gain is the benchmark's:** its played hours had made races that real time would not, and [journal 240](240-why-the-difference-was-twice-the-rigs.md) divides the difference between that and the product.

| Sent by a node that stayed, in the return | MB |
|---|--:|
| runs | 16.8 |
| differences | 6.4 |
| live changes, and those that follow a run | 4.7 |
| headers, acknowledgements and resends | 3.0 |
| everything else | 1.3 |

Live sync took 190 kB a second before the heal, where it had taken 520. Peak memory fell from 982 to 745 MiB; 53 of that was an index file that a dictionary had kept in memory since the start.
The benchmark scraped every node just at the heal, which began a scan of 1.7 s at a stayer. It no longer does.

## Shared keys: two runs that we stopped

**`scatter`,** at `5ddb66c3` with `--homecoming`, cost about 510 core-hours, of which 470 went on reaching the heal. We had expected 290.

- The played hours were bound by the shaped links. With the uplinks overfull, all 400 stayers said `offline` for 80 s.
- An hour's fold took 33 s on an ordinary machine. Under live load the rollout took 342 s, since it waits for the slowest: one that lost a third of its time to the hypervisor needed 90 s to fetch 44 MB.
- The last played half hour set off an early compaction, which was still open at the heal. So nobody could call a homecoming, and all 200 returners sent runs after 15 s.
  Returners now wait for an open ballot ([journal 250](250-the-homecoming-on-600-nodes.md)), which has run only in the simulator.
- The parent's difference was 71 MB, and took a typical returner 35 s. We stopped the run 130 s after the heal, with few nodes current, to spend what was left on `contend`.

**`contend`,** at `bd53be7a`, cost about 140. Most spent claims stayed at home, and all returners had swapped within 8 s. There were then about 190,000 undecided claims, nearly all the stayers'.
From there every core was full of playing claims again, two thirds of it on the loop at first. So nodes said `offline`, and no epoch was proposed. None was current after 130 s.
We had expected 15 to 25 s, from tiny backlogs and the cost of judging each claim once. But a depot played 20 minutes in the 9 s before its links timed out. Those claims went into dead links, so they counted as sent and could not be spent.
By one depot's counts that left about 940,000 in all. A real outage would leave far fewer, so the run was harsher than the target. We also suppose that each backlog replays all that came after its claims.

## The runs before these

They were healed at the moment that their seed chose, and aged by a kinder rule.

These ran on 75 eight-core VMs with injected delay and loss. Each depot's clients made 50 single writes and 50 reads a second, and each key ends in 64 random bits. Each column is one run, on a different set of VMs.

    tideline-lab bench rejoin --hosts … --self … --seed 11 --scale 1 --depots 600 --cpus 0,1,2,3,4,5,6,7 --share-packs

| | `27fa0ea` | `c6e7e6c` |
|---|---|---|
| converged: first node, median, nine in ten, last | 31.9, 37.9, 66.0, **108.0 s** | 42.1, 48.2, 69.2, **105.3 s** |
| nodes that converged within 60 s | 85% | 75% |
| floor, for a net change of 30.7 MB | 10.0 s | 10.0 s |
| swapped: first, median, last | 9.9, 15.9, 24.9 s | 12.1, 16.2, 32.1 s |
| the uplinks were full until | about 28 s | about 45 s |
| received until the last had converged, with live sync: stayed, returned | 67 and 112 MB | 87 and 137 MB |
| write to visible, p99 | 2.7 s | **6.0 s** |
| read and write, p99.9 | **54 and 81 ms** | **166 and 446 ms** |
| peak memory | 746 MiB | **889 MiB** |
| rules broken | none | **one node took 31 s to call itself stale** |
| what plain transfers carried, of 100 and 15 Mbit/s | 91.9 and 14.1 | 69.4 and 13.6 |

**The last node was no quicker than before, so the promise is still missed.** The links are no longer the limit: [backlogs are half the size](117-naming-keys-by-place.md). The returning nodes' processors are.

- **A returning node had about 0.7 of a core,** because the load, the links and the VM's own network shared the same eight. Its clients and live sync took about 0.4, and the return got the rest.
  So this is harsher than the target, which gives each node a whole core. We have no run that shows what that would take.
- **The time followed the speed of the VM.** On the eight fastest, returning nodes were current after 36 s on average, and on the eight slowest after 86 s. The same work cost the slowest 2.6 times as much processor time.
- One returning node was profiled. It spent 8 s of processor on rebuilding the snapshot. In the next 20 s it spent 3.1 s on merging runs into tables, 2.5 s on looking up their keys, and 4.4 s on the loop. It was current after 64 s. [Journal 116](116-where-the-bytes-go-on-600-nodes.md#what-the-second-run-on-600-nodes-showed) has more.

Measured from outside, 40 s after the heal, the median VM was 93% busy. That median includes 66 VMs with other work. None of the 75 used more than 54% of its 32 GiB, with the page cache.
The benchmark [polls more lightly](116-where-the-bytes-go-on-600-nodes.md#the-processor) than in the earlier run, which may account for some of the gain in clients' waits.

The first design took [24 to 37 s](54-first-results-on-vms.md) on 600 nodes. That benchmark was kinder: the swarm was new, the heal came just after a compaction, keys had no random part,
and no core was spent on shaping packets. We have not run both designs at this size on one benchmark, so **we cannot rule out that the second design is slower here.**
Eight nodes shared each VM's disk, and the first epoch's files and their cache.

## Plots of `freight` at `be7a5cec`

![Depots converged over time](plots/be7a5cec-converged.svg)
![Live lag through the storm](plots/be7a5cec-lag.svg)
