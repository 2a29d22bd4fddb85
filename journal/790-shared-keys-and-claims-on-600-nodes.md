# Shared keys and claims on 600 nodes

2027-01-10

**Status:** measured at `879aa572`, one run of each workload. `contend` was not run `together`.

**Summary:** `scatter` and `contend` finished at full size for the first time, with clean audits and no request refused or unanswered. **Every target of time for the last node was missed:**
`scatter` took 186 s, `contend` 111 and `freight` 68, where half took 106, 9 and 20. The last nodes were all on starved machines. What holds `scatter`'s median is two fetches, one after the other, that fill the uplinks.

## The question

This was written before the runs.

Since [the last run](653-600-nodes-again.md), a remote change, a fold and a claim cost a node less, and a compaction no longer waits for its slowest folds. One machine can show each of those on one node, among made-up writers. It cannot show:

1. whether 600 real writers carry `scatter` through a compaction, with no request refused or unanswered, and with a clean audit;
2. how long `scatter`'s return takes now that the cores have room, and which step of the homecoming holds it (the limit is 32 s, and the target 60);
3. whether `contend` finishes at full size, which it never has (the targets are 20 s for `alone`, and 45 for `together`).

## The runs

The seed was new. As before, 120 eight-core virtual machines each had five nodes, on a core each, behind imitation `leo` links. No machine was replaced or left out.

    lab/bench/on-each-machine … 120 … 91646 … --depots 600 --condense --cpus 4,3,2,1,0 --share-packs --profile --margin 10s --patience 10m \
        --workload scatter --moment 0.5 --compact-after 90s --deadline 32m
        # then: --workload contend --moment 0.02 --age 0 --bookings-every 1 --folded-bookings-every 50 --real-rate-for 15s --then together
        # then: --workload freight --moment 0.5

**These were other machines again, and no older build ran on them,** so part of any difference may be theirs. The hypervisor withheld 6 to 10% of a node's core in the returns, and 30 to 40% on the worst machines.
Two nodes of `scatter` were profiled all the time from its first compaction under load.

**How it was counted.** The limit is the compressed net change that each depot missed, over all the uplinks together. The tables are [the benchmark's own](651-a-run-that-explains-itself.md), and the steps are from all 600 logs.
Computing and sending overlap. A second counts as waiting if the node filled neither its core nor its link. The columns for `507aa630` were [counted by other means](650-where-the-time-goes.md), and compare only roughly.

## `scatter`

[Journal 653's run](653-600-nodes-again.md) never reached its heal, so the return is compared with the one before.

| Seconds after the heal: half, 90%, last | `507aa630` | `879aa572` | Target |
|---|---|---|---|
| **Every node has everything** | 184, 188, never | 105.8, **107.6, 185.6** | 50 for 90%; 60 |
| **The limit** | 32 | 31.7 | |
| Returning nodes have everything | | 105.3, 106.2, 116.4 | |
| Nodes that stayed have everything | | 106.0, 110.9, 185.6 | |
| **Up to the 90%:** returned; stayed | | | |
| computing | 62%; 89% | 58%; 78% | |
| sending | 47%; 62% | 67%; 78% | |
| blocked on the disk | 2%; 0% | 2%; 1% | |
| waiting | 47%; 23% | 33%; 20% | |
| … of that, for the homecoming's epoch | | 28%; 16% | |
| … for a core that was taken | | 4%; 4% | |
| The core of a node that stayed, just before the heal | 89% | **55%** | 40% |
| A read: typical, slowest 1%, ms | 7, 379 | 4.4, 100 | |
| A write, likewise | 50, 204,000 | 10, **269** | 15 at p99 |
| A read; a write, p99.9 in the worst phase, ms | 5,500; 262,000 | **1,199; 1,858** | 50 |
| From a write until it is visible, p99, s | | **24** in the return, **54** after it | 5 |
| Writers paused by a swap, ms | | **17** | 5 |
| Peak memory, MiB | over 1,900 | 2,199 | |
| Depots that refused a request or left one unanswered | 533 | none | none |
| Audit | not reached | clean: 600 nodes with one digest | |

The median is 3.3 times the limit, and the last node 5.9. The heal came after 10 s of live writes, and 45 more during a compaction, where `507aa630` had 348.
An early compaction also ended 48 s before the heal. **So the busy documents were smaller at this heal than at that one.**

### The homecoming

| Seconds after the heal: half, 90%, last | `507aa630` | `879aa572` |
|---|---|---|
| Backlogs are offered | | 2.2, 3.4, 7.6 |
| It is called | 14 | 5.8, for 52.6 million rows in 80 shards, with 400 folders |
| Bundles are sealed | 19, 21, 34 | 9.3, 10.1, 13.8 (3.7 MB each) |
| … are handed in | 40, 47, 56 | 19.2, 21.6, 25.3 |
| It is drafted | | 26.0 |
| A shard has its first copy | all at 97 | 34.4, 36.4, 39.4 |
| … its fourth | all at 119 | 39.2, 42.7, 47.5 |
| The shards are joined | 123 | **51.9** |
| Meanwhile, returning nodes have the parent | 61, 70, 89 (124 MB) | 52.3, 61.8, 79.2 (**131 MB**) |
| Returning nodes have the candidate | | 87.3, 93.8, 114.2 (45.5 MB) |
| Nodes that stayed have it | 170, 184, 382 (50 MB) | **93.4, 109.1, 183.0** (45 MB) |
| It is committed | 181 | **103.2** |
| Nodes that stayed have swapped | | 105.6, 110.4, 184.7 |

| Seconds | The step | Uplinks: stayed, returned | Cores, likewise |
|---|---|--:|--:|
| 0 to 6 | offers | 86%, 50% | 71%, 46% |
| 6 to 26 | the hand-in, beside the parent's difference | 96%, 96% | 72%, 64% |
| 26 to 52 | shards and the join, likewise | 75%, 70% | 76%, 67% |
| 52 to 90 | the candidate spreads | 86%, 74% | 86%, 61% |
| 90 to 104 | a quorum is awaited | 43%, 11% | 68%, 29% |

- **The step that held the return longest is the candidate's spread: 51 s, from the join to the commit.** It was 58 s at `507aa630`, while the steps before it fell from 123 s to 52. To send 45 MB to all 600 takes 24 s of every uplink, beside live sync.
- **The commit seems to wait for three quarters of the nodes that stayed.** The 301st of those had the candidate at 100 s, and 328 had accepted at the commit. Nine in ten returning nodes had it by 94 s, so those cannot have been counted.
- **The parent's difference is as long a path as the fold.** Both ended at 52 s, so a quicker fold alone would gain little. It spans five epochs, since two came early, and 200 copies are another 23 s of every uplink.
- So a returning node fetched 176 MB, for a net change of at most 73. The differences alone are 47 s of all the uplinks.
- A shard took 8.7 s to fold at the median, and 41 at worst. Three folders dropped out, two of them on the starved machine.
- **All 600 listed exactly the dropped values that the fold had counted,** each in under 4 s. At `507aa630` 33 disagreed, and one took 204 s.
- A node that stayed sent **50 MB of lists and questions** in the 186 s, beside 80 of differences and 69 of live changes. We have not found what those were.

**Why the last were last.** The last four had stayed, and were on *one slower machine,* from whose cores 33 to 38% was taken. They were done at 160, 161, 168 and 186 s, and the fifth last at 127.
The last spent 131 s on fetching and rebuilding the candidate, with 65% of a core and a nearly idle link. Live traffic takes 55% of an ordinary core, so little was left.

### Compactions under load

| | `ca3ce959` | Before the heal | 90 s after the return | Target |
|---|---|---|---|---|
| Depots writing | 400 | 400 | 600 | |
| What it folded | a played hour | **little: a difference of 1.5 MB** | about 4.5 minutes of live writes: 24 MB | |
| **Seconds until the last had swapped** | over 344 | 45.4 | **187.3** | 60 |
| … until the commit | 333 | 40 | 91 | |
| A fold that finished: half, 90%, last | 135 for half | 4.3, 9.0, 37.7 | 62, 80, 120 | |
| Nodes that fetched instead | | 7 | **449** | |
| computing; sending, of a node that stayed, until the commit | 79%; 20% | 51%; 18% | 88%; 75% | |
| A write of a node that stayed, p99.9, ms | 30,100 | **1,346** | **1,256,** in the whole phase | 50 |

**The 45 s must not be compared with the 344.** An early compaction had taken the third hour just before it. That one took 58 s to its commit, with no live load and with lent cores, and its median fold 39.
So an hour's fold under load is still not measured. Even the small one waited 24 s for its stragglers, after nine in ten had folded.

In the last compaction, **258 nodes could not fold at all,** since the "cut falls among joined changes". We suppose that they had lagged, and had taken live changes as runs. Only 151 folded it.
Nine in ten had swapped at 101 s. The last six were on two machines that lost 34 to 40% of their cores.

**The swarm did not collapse, but it had little room.** For the 76 s after the commit of the homecoming the cores were 93% busy, and 82 to 84% in the 87 s after that. When the load stopped, the last writes took 57 s to spread.

| Share of the core, on one node that stayed | Hand-in and shards | Candidate | Just after the return | 90 s later | Last compaction |
|---|--:|--:|--:|--:|--:|
| seconds after the heal | 12 to 42 | 57 to 87 | 118 to 178 | 194 to 269 | 284 to 345 |
| all | 72% | 90% | 85% | 69% | 89% |
| the loop, mostly for live changes | 20% | 24% | 32% | 32% | 29% |
| clients, and the benchmark's polls | 15% | 14% | 14% | 16% | 15% |
| making differences | 15% | | | | |
| folding | 10% | | | | 29% |
| rebuilding the candidate | | 29% | | | |
| looking ahead to the swap | | 11% | | | |
| scanning for neighbours' runs | | | 17% | | |
| rewriting the overlay's tables | | | | 8% | |

A blank is a share that was small, or was not looked at. After the last compaction, scanning for runs took 12% again. So nodes that lag cost their neighbours a share of the core too.

## `contend`, alone

The flags were chosen to leave what a real outage would. Each returning depot made all 54,000 steps of its three hours, and holds had a `ttl`. An epoch comes early at 200,000 undecided claims, so the heal came late in such an epoch: 20 s after it, a node that stayed had 168,000.
**Two things were kinder:** the swarm had no age, and the hours that epochs took before the heal had one booking in fifty.

| Seconds after the heal: half, 90%, last | `bbc9aaac` | `879aa572` | Target |
|---|---|---|---|
| **Every node has everything** | about 15 for half; then stopped | 9.3, **22.9, 111.0** | 20 |
| **The limit** | | not worked out; under 2 s by either count below | |
| Returning nodes find a neighbour | | 0.6, 0.8, 1.3 | |
| … have fetched the epoch (6.9 MB) | | 4.8, 5.8, 8.2 | |
| … have everything | | 20.8, 28.0, 111.0 | |
| Nodes that stayed have everything | | 9.0, 10.5, 18.3 | |
| **Up to the 90%:** returned; stayed | | | |
| computing | | 79%; 63% | |
| sending | | 18%; 33% | |
| blocked on the disk | | 1%; 0% | |
| waiting | | 34%; 70% | |
| … of that, with nothing left to get | | 6%; 58% | |
| … for the epoch | | 19%; 0% | |
| … for a core that was taken | | 8%; 5% | |
| The core of a node that stayed, just before the heal | | 36% | |
| A read: typical, slowest 1%, ms | | 2.9, 69 | |
| A write, likewise | | 7.4, **120** | 15 at p99 |
| A read; a write, p99.9, ms | | **1,145; 379** | 50 |
| From a write until it is visible, p99, s | | **18** in the return, **38** after it | 5 |
| A compaction under load, s | | 29.8 | |
| Peak memory, MiB | | 1,769 | |
| Audit | none | clean: 600 nodes with one digest, and 595,509 traced bookings | |

The differences are 1.2 s of all the uplinks, and 200,000 claims at their limit of about 6 µs are 1.2 s of a core. The median of all is a node that stayed, so **the returning nodes' 20.8 s says more.**

- **Returning nodes spend their time on judging the tail.** From 9 to 23 s their cores were 91% busy, and their uplinks 13%. One spent 7.7 s of its first 20 on taking in runs, 6.2 of that in the judge.
- **A live write cost about 85 µs to apply,** where the target for a claim is 12. That is 5.1 s for the 60,000 writes of 20 s, on one node that stayed, with 168,000 to 212,000 undecided and a trace running. Of that, 4.4 s was the judge's.
- **The early compaction that followed was dear.** It was proposed at 35 s, and committed at 84. Only 61 nodes folded it, in about 20 s. Nearly all took their folds for slow, the typical one at 0% done, and 539 fetched it. We suppose that judging counts as no progress.
- **The swap then came 15 s after the commit** at the median, and 53 at worst, with the cores 94% busy. We suppose that the claims since the cut were being judged again, and have no profile of it.

**Why the last were last.** Only two took over 60 s: 106 and 111. Both had returned, and were on *one slower machine,* from whose cores 36% was taken. They had the epoch by 8 s, and then 63% of a core and an idle link. The next three, at 49 to 54 s, had lost 16 to 31%.

### `together` was not run

At its real volume each returning node must take in 10.8 million played steps before the heal. We reckoned on over 400 s for an ordinary machine, and twice that for the slowest, and had about 500 left in all.
So we stopped it before its first hour, and ran `freight`. That is an estimate. Fewer bookings would have fitted, but would have shrunk the very backlog that the case is about. It needs about 20 minutes of its own.

## `freight`

| Seconds after the heal: half, 90%, last | `ca3ce959` | `879aa572` | Target |
|---|---|---|---|
| **Every node has everything** | 21.0, 25.0, 148.0 | 20.4, **21.2, 67.8** | 16 for 90%; 20 |
| **The limit** | 10.0 | 10.1 | |
| Returning nodes find a neighbour | 0.5, 0.7, 1.2 | 0.5, 0.8, 1.3 | |
| … have an offer | 1.7, 2.9, 4.3 | 1.6, 2.4, 3.6 | |
| … have fetched and rebuilt the epoch | 8.0, 12.0, 55.4 | 8.0, 10.9, 19.2 | |
| … have everything | 20.9, 26.9, 80.9 | 20.1, 23.3, 67.8 | |
| Nodes that stayed have everything | 21.1, 23.5, 148.0 | 20.5, 21.1, 32.2 | |
| **Up to the 90%:** returned; stayed | | | |
| computing | 84%; 80% | 73%; 76% | |
| sending | 55%; 73% | 65%; 83% | |
| blocked on the disk | 1%; 1% | 2%; 2% | |
| waiting for a core that was taken | 10%; 6% | 12%; 5% | |
| waiting otherwise | 14%; 15% | 21%; 7% | |
| The core of a node that stayed, just before the heal | 38% | **36%** | 20% |
| A read: typical, slowest 1%, ms | 1.6, 49 | 1.7, 59 | |
| A write, likewise | 4.2, 126 | 4.2, **126** | 15 at p99 |
| A read; a write, p99.9, ms | 536; 675 | **308; 388** | 50 |
| A compaction under load, s | 79 | 38 | |
| Peak memory, MiB | 843 | **1,063** | |
| Audit | clean | clean: 600 nodes with one digest | |

- **The median has not moved, and is now held by the uplinks.** Those of the nodes that stayed were 88% used from 2 to 8 s, and 95% from 8 to 18. Each sent 18.4 MB of runs and 5.9 of differences, much as before.
- Lists fell from 17.4 MB in 148 s to 1.4 in 68.
- **The cheaper remote change does not show in the live load's share of a core.** The hypervisor withheld 13% in those seconds, and we cannot tell how much of the share is the machines'.
- One returning node used 14.5 s of its core in the first 20: 4.5 on the loop, 3.4 to rebuild, and 1.4 to take in runs.
- As the swarm was founded, on links not yet shaped, nodes logged 516 times that a path may drop large packets. We do not know why, or whether their smaller packets cost anything later.

**Why the last were last.** Nine took over 30 s, and two over 40: 67 and 68. Both had returned, and were on *slower machines.* One lost 25% of its core. The other lost 17%, on a machine 1.8 times as slow as the median.
They had the epoch by 17 s, and then computed for 74 and 82% of the time, with idle links. We have no profile of them.

## What stands in the way

| | The machines were | So |
|---|---|---|
| `scatter`, up to the 90% | sending: 47 s of differences, beside live sync | send returning nodes one difference and not two, and send the others only what their own tails lack. No tuning of the fold reaches 60 s |
| … its last 10 s | waiting for a quorum among the 400 | let returning nodes that hold the candidate accept it, if that is safe |
| … with all 600 writing | busy, at 82 to 93% | find why cuts fall among joined changes, and what the 50 MB of lists are; make a neighbour's catching up cheaper |
| `contend` | busy in the judge | find why a claim costs seven times its target here, and why the swap is late; count judging as a fold's progress |
| `freight`, up to the 90% | sending | cut the 24 MB of runs and differences |
| Every tail | a few nodes with two thirds of a core | live traffic leaves them little, so it must get cheaper, or they must put it off until they have caught up |

## What the runs cost

866 core-hours: 28 to start and import, 513 for `scatter`, 168 for `contend`, and 157 for `freight` and the last fetch.
**We had expected `scatter`'s compaction under load at about 10 minutes. It came at 14.3, and the heal at 20.7.** Lent cores did little for machines that lost 40% of all of theirs. For minutes on end the swarm waited for fewer than ten nodes, and that took the time that `together` was to have had.
