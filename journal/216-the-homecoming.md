# Folding a large return once

**Status:** on by default since [journal 305](305-the-homecoming-by-default.md). [Journal 250](250-the-homecoming-on-600-nodes.md) has it on more nodes, and [251](251-a-homecoming-where-nobody-stayed.md) where nobody stayed. Between them they do most of what is left below.

**Summary:** when 200 depots return and they write one another's keys, each of 600 nodes takes in 52 million rows. In a *homecoming*, the returners hand their backlogs to a few folders for each shard of the keys,
and everybody fetches one epoch (`protocol/homecoming`). The vote is unchanged, and whatever fails falls back on runs.

## The problem

`scatter` took 433 s on 30 nodes, and 136 s on 60 depots of the real size with the writes stopped ([journal 115](115-where-scatter-goes.md)). A model of the links and processors at 600 depots, fed with
sizes that the product's own code gave, put the options as follows. It has no TCP, handshakes or stragglers.

| Seconds for the last node | Writes stopped | Running |
|---|--:|--:|
| runs, with sums that name no writers | 98 | 160 |
| and ingestion ten times cheaper | 86 | 118 |
| merging runs by key range, with no epoch | 85 | 142 |
| adding up totals on the relay tree | 78 | 134 |
| a homecoming in one shard | 264 | 416 |
| in 64, with returners waiting until they have the parent | 61 | 89 |
| in 64, handing in at once | **46** | **63** |

Only an epoch can add up each running total exactly once, which is why merging gains so little. The last three rows need the fold to drop beaten values; if it keeps them, and the sums' names, the model gives 356 s.

## Where the design changed

| Planned | Built | Why |
|---|---|---|
| a call, and then a ballot | the owner of any ballot that has its promises calls, if offers are waiting | no second election, no call without a quorum, and a timer's or an operator's epoch becomes the homecoming and does not race it |
| the plan names shards and bundles | the hash is that of an ordinary fold of the plan | a node that gets the runs after all can still fold it |
| a returner sends each slice to all its folders | to one, which passes it on | its uplink is the narrowest place, and it makes 64 handshakes in place of 192 or more |
| folders gossip what they hold | the returner says when two of every shard do | one notice for each returner |
| a rescuer keeps the call | it calls again | the case is rare, and this has no state to inherit. It costs a second hand-in |
| new folders need a new ballot | the leader asks a spare, which borrows the slices | a folder needs borrowing in any case |
| requests by `protocol/ask` | by links dialled for them (`protocol/direct`) | each of ask's searches floods the swarm |

A returner fetches the parent meanwhile, since the links are idle and a small return must lose no time. But it does not swap to it: it fetches the candidate on top of that, or from its own epoch if the parent is under half done.
A returner leads only if every depot in touch has handed in a bundle, as may happen when an even split heals.

## Measured

    tideline-lab bench rejoin --workload scatter --outage stopped --seed 11 --depots 18 --scale 0.03 --link-scale 0.1 --age 1 --moment 0.1 --margin 5s [--serve=--homecoming,--homecoming-rows=500000]

That is 18 real nodes on four shared cores, with uplinks of 1.5 Mbit/s. Six return with 0.8 million rows, a fifth of the default threshold. Each row is one run of another build, and the benchmark called all of them saturated, so trust the bytes more than the times.

| | Seconds | Hand-in | Fold and join | The candidate's difference | A stayer sent |
|---|--:|--:|--:|--:|--:|
| runs | **35** | | | | 5.4 MB |
| homecoming, three folders, sums with names, beaten values kept | 84 | 18 | 9 | 7.7 MB | 12.6 MB |
| five folders, short sums, beaten values dropped | 163 | 27 | 39 | 2.4 MB | 12.9 MB |

In the last, the returners stopped waiting just after the join, so their runs competed with the candidate, and tests ran on the same cores from then on. Undisturbed, at the links' speed, it might have ended at about 85 s.

A slice crosses one link for each folder, and a run one for each depot, after a sift has taken some of it. Five folders among 18 depots can gain nothing. Among 600, by the model's sizes, the hand-in is 1.7 GB and the runs about 65.

With eight or nine real nodes and the least scale, the audit was clean for an even split, for `contend` with a region that returns together, and for `flap,kill`. The first two ended by a homecoming, and the third fell back on runs.
In 100 simulated histories there were 104 calls, of which 32 were joined. Before the cut was mended (below) it was 98 of 157. The likely reason is that few of those swarms have two folders that stayed.

## What failed

- **A cut of nothing but bundles, which gave wrong answers.** It let a returner lead, and any node fold. But it left out all that the others had written since the parent, while its time moved on and its verdicts became final.
  On real nodes a hold that had been renewed expired, and claims changed hands. Over a thousand simulated histories had passed, since their model accepts any cut. The test is `TestAReturnerDoesNotCutOutWhatTheOthersWrote`.
- **Swapping to the parent while holding runs back.** The neighbours heard of the backlog, and were stale until the epoch came. A region's runs that were packed already left anyway.
- **The ordinary hand-in** went on beside the bundle, and sent the same changes to every node. It now waits too.
- **Offering again after the epoch.** What a returner wrote meanwhile called a second homecoming, and one history missed its 60 s. A return now has one bundle, and holds its runs for at most 20 s and twice what they would have taken.
- **Sending to the oldest link first.** A leader that was still passing slices on sent no question for 8 s, and took nine folders for dead. The folders meanwhile borrowed, from all their fellows at once, what was on its way. That run fell back on runs, and took 107 s.
  The simulator had not shown it, since its slices are small. Short messages now go first, and a folder borrows only what has stopped coming.
- **An offer outlived its node's restart** by 45 s, and the leader waited for it until the others gave up.

## Left

- The threshold of 4 million rows comes from the model. It lies above `freight` at 600 depots, which has 2.6. The runs above suggest that it should count depots too.
- A returner stops waiting even when the candidate has been named, which then only slows it.
- A returner that missed no epoch is on the parent at once. Some of its runs leave before it hears a majority, and its neighbours are stale until the epoch comes.
- In a large even split some depot will nearly always be idle or late, and then there is no homecoming.
- Folders are drawn from gossip, which in a large swarm is tens of seconds old, and a hub with many cores gets no more shards than another.
- A folder that two others contradict is logged and counted at the leader, but raises no alarm.
