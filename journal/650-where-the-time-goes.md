# Where the time goes on 600 nodes

2027-01-10

**Status:** the first table, at `507aa630`. Each column is one run. [Journal 653](653-600-nodes-again.md) has the next.

**Summary:** when depots write their own keys, a return takes 2.8 times the limit, and the waiting is for backlogs that have not set out. When they all write the same keys, the swarm cannot carry its live load, with or without a return.

## The runs

The seed, 60417, was new. There were 120 eight-core virtual machines. Each had five nodes, on a core each, behind imitation `leo` links.

    lab/bench/on-each-machine … 120 … 60417 … --depots 600 --condense --cpus 4,3,2,1,0 --share-packs --profile --margin 10s --moment 0.5 \
        --workload freight --then kill,moment=0.95      # and then: --workload scatter

The waits are partly the machines'. The hypervisor withheld 5% of a node's core on average, and up to 84% of a machine in its worst second. A fixed piece of work took up to 2.7 times as long on one machine as on the median. A small sync of the benchmark's own took up to 774 ms.

## The table

| Seconds after the heal: half, 90%, last | `freight` | `freight`, healed late, with 68 kills | `scatter` |
|---|---|---|---|
| **Every node has everything** | 20.6, 21.0, **28.0** | 36.4, 36.8, **47.5** | 184, 188, **never** (599 by 533) |
| **The limit** | 10.0 | 9.7; the last restart was at 23.2 | 32, worked out for another seed |
| Returning nodes find a neighbour | 0.5, 0.7, 1.1 | 0.5, 0.7, 1.0 | 0.5, 0.7, 1.2 |
| … have fetched the epoch | 6.9, 7.8, 11.4 (17 MB) | 8.2, 12.6, 31.3 (21 MB) | 61, 70, 89 (124 MB) |
| … have sifted their backlogs | 7.6, 8.7, 14.1 | 8.9, 11.1, 33.7 | |
| … have sealed a bundle; have handed it in | | | 19, 21, 34; 40, 47, 56 |
| Folders have their first shard | | | 73, 82, 93; joined at 123 |
| Nodes that stayed have the candidate | | | 170, 184, 382 (50 MB); committed at 181 |
| **Up to the 90%:** returned; stayed | | | |
| computing | 72%; 70% | 71%; 72% | 62%; **89%** |
| sending | 73%; 81% | 52%; 64% | 47%; 62% |
| blocked on the disk | 2%; 2% | 2%; 2% | 2%; 0% |
| waiting, with neither core nor uplink full | 19%; 15% | 37%; 33% | 47%; 23% |
| The core of a node that stayed, just before the heal | 33% | 37% | **89%** |
| A read: typical, slowest 1%, ms | 1.4, 20 | 1.5, 30 | 7, 379 |
| A write: typical, slowest 1%, ms | 3.5, 40 | 3.6, 69 | 50, **204,000** |
| A read; a write, p99.9, ms (the bound is 50) | **66; 162** | **229; 397** | **5,500; 262,000** |
| Peak memory, MiB | 746 | 879 | over 1,900 |
| Audit | clean | clean | not reached; **533 depots left a request unanswered for 30 s** |

**How it was counted.** The limit is the benchmark's floor. Each depot needs the compressed net change of the writes that it missed, which is worked out from the workload. The floor is the sum of those over all the uplinks together.
The phases are from the nodes' logs. Computing is the process's time from `/proc`, and sending is the share of the uplink that its packets took. A node was blocked on the disk if, at one of 20 looks a second, a thread slept uninterruptibly and none ran.
Computing and sending overlap, so the shares do not add up. A second counts as waiting if the core was under 85% busy, with what the hypervisor withheld, and the uplink under 80%.
The requests of `scatter` are those of all 633 s, until the benchmark gave up on the last node.

## `freight`

- **The waiting is for backlogs that have not set out.** A returning node sends its own only after it has fetched, swapped and sifted. So the uplinks are 22 to 66% used in the first two seconds and from 4 to 8 s, and 95% from 8 to 18.
- **Everybody needs the slowest node's backlog,** which left at 14 s. That is why the first node (19.8 s) and the median are so close.
- A node that stayed sent 35 MB: 17.4 of runs, 6.3 of differences, 5.5 of live changes, 3.5 of headers and resends, and 0.8 about lists.
- One returning node used 14.2 s of its core in the first 20: 3.1 to rebuild, 2.4 for clients and the benchmark's polls, 2.3 on the loop for arriving changes, and 1.7 to take in runs.

**Why the last were last.** Both were short of processor. One was on *a slower machine,* the one that took 2.7 times as long, and was 91% busy. The other had *more work:* its machine was ordinary, it had sifted by 7 s, and it was then 89% busy until 25 s. We do not know with what.

With kills, most nodes said `current` by 26 s. All then *waited for others,* with uplinks a quarter used: for two returning nodes from whose cores the hypervisor took 35 and 46%. One of those fetched for 31 s, and its backlog left at 34.
One swap paused writers for 25 ms, where 5 are allowed. The nodes that stayed sent 4.0 MB about lists.

## `scatter`

**The cores are the limit, and not the links.** [We had reckoned](305-the-homecoming-by-default.md) on about a minute. That took a node that stayed to have nearly half its core to spare, and it had a tenth.

1. **Before any return,** an hourly compaction under live load took 348 s. A fold took 104 s at the median and 283 at worst; on `freight` it takes 8. Meanwhile one write in a hundred waited over 64 s.
2. The last half hour set off an early compaction, which was committed 4 s after the heal. The returning nodes began their fetch again, and the homecoming was called at 14 s. The difference over four epochs was 124 MB.
3. The hand-in took 37 s, since the differences had the uplinks. The draft waited for the last of 200 bundles.
4. A shard of about a million rows took 13 s to fold at the median (3 to 34). Only 88 of the 400 that stayed were folders, with three each. **Every shard had one copy at 97 s, but the join waits for four,** which came at 119. From 54 to 123 s the returning nodes' uplinks were nearly idle, and the others' under half used.
5. The candidate took 42 s to spread, with uplinks and cores both full.
6. **Then the swarm collapsed.** With all 600 writing, every core was 99% busy from 215 s until we stopped, eight minutes later, while the uplinks fell to a fifth. The median depot's longest wait in five seconds grew from 0.5 s to 124, and links timed out.
   The busiest document had about 200 concurrent values in each of three fields, and took 0.22 s to read. Each of its writers comes to name all the others, so it grows with the square of their number until the next fold.

**Why the last were last.** The last seven had stayed, and were on three *slower machines.* Live traffic left them no processor for the candidate. One spent 148 s on fetching it, and 204 more on searching for its dropped values before it could swap.

**At 33 depots that search disagreed with the fold's tally;** one found 6,618 values of 8,414. With no audit, we do not know whether any was lost.

## What it says to do

| | The machines were | So |
|---|---|---|
| `freight` | idle for a sixth of the time, and then held by a tail of 7 s | send backlogs from the first second, and give a returning core less to do |
| `scatter` | busy | make a busy document cheap first. Then stop the homecoming's steps from waiting for the last bundle and the last copy |

## What the runs cost

Reaching the heal took 489 s on `freight`, of which 155 went on importing at one machine. The second heal took 254 s more. `scatter` took 1,390 s without the import: 330 for the lone depots' hours, and 370 for the compaction under load.
