# A slow fold fetches the rest

2027-01-10

**Status:** in use. It has not been run on 600 nodes.

**Summary:** once the hash is named, a node whose fold needs over 30 s more fetches the ranges that it has not reached. The commit waits 30 s from that naming, where it waited two minutes from the quorum.

## The problem

[On 600 nodes](653-600-nodes-again.md), a compaction of `scatter` under load took over 344 s. These are from the logs of the 400 that were in touch, in seconds from the cut.

| | |
|---|--:|
| The first folds ended, and so the hash was known | 40 to 50 |
| A quarter had folded; half | 102; 129 |
| 301 had, which was the quorum | about 205 |
| The commit, with 355 | 321 |
| Seven nodes that could not fold fetched 44 MB, in | 37 to 218 |

So the snapshot existed for 160 s before a quorum had it, while nobody asked for it. Then the commit waited its whole two minutes, since each further accept renewed the wait.

## What a node does now

1. It measures its fold by how much of the parent's blocks that has passed.
2. Once the hash is named and the fold has run for 5 s, it works out the time left. Under 30 s, it goes on, and no byte moves. So a `freight` compaction, whose folds take 8 to 40 s, stays free but for nodes that are far slower than the rest.
3. Otherwise the fold syncs the ranges that it has finished, and offers them as a homecoming's shard does. The fetch starts with those, and asks only for the others.
4. Both go on. While the fetch would end first, the fold is held. It is given up only when the fetch has ended.

A fetch is served by the neighbours that have folded, and by those that are fetching too. A node that still folds has nothing to give, so it is never slowed. The one sender paces the rest behind live changes.

| Options | |
|---|---|
| Commit at the quorum | That saves 120 s of 344. A quarter of the swarm is then stale and out of live sync for as long as its fetch takes |
| Give up the fold when the fetch begins | At first two nodes have the snapshot. If they fail, nobody may be able to fold that cut again |
| Everybody fetches | 44 MB over an uplink with 1.4 MB/s to spare takes 31 s at the least, and `freight` would pay too |
| Judge by the fetch's own rate before starting it | While two nodes supply hundreds, that rate says nothing |
| Fold from the front and fetch from the back, until they meet | It needs the fetch to adopt ranges as it goes, and to give up asking for the rarest first. Not built |

**Why 30 s.** It is about what the fetch takes when most nodes make one, so it balances the two groups. It also covers the spread of folds in [journal 8](08-agreement.md), 10.5 to 38.6 s, for which the wait was made.

## Figures

| | Before | Now |
|---|--:|--:|
| 40 simulated voters whose folds take 40 to 313 s, with fetches of 25 s | 300 s, worked out | under 80 s |
| Three real nodes at minute 25 of `scatter`, with 600,000 documents. The only voter has a fifth of a core | 145 s, by its fold's rate | 42 s |

In the second, the others folded in 19 s. The voter had passed 16% when it was judged, and fetched 15.5 MB in 15 s. That is one run, on a machine that was busy with other work.

## What is left

- The measure goes by keys. If all the changes lie at the start of a large snapshot, a fold of over 5 s looks slow, and may fetch needlessly.
- Two folds must still end before anybody fetches. So the least is 8 s for the ballot, the second fastest fold, and about 30 s.
- The fold got a quarter of the core because a merge of the overlay had the same weight. Holding back merges and other upkeep is the cure, and is not part of this change.
