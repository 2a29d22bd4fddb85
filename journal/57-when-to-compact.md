# When to compact, and what a slow fold may cost

2027-01-05

**Status:** in use. [Entry 79](79-a-compaction-that-comes-too-late.md) narrowed its first rule.

**Summary:** a depot that returns late in an epoch used to pay for that epoch's changes as they were made. The swarm now compacts once as a storm of returns begins, if much has changed.
And a node whose fold is slow now fetches the epoch at the same time, where it used to drop out of live sync until the fold ended.

## Compacting as a storm begins

A returning depot gets the newest epoch as one difference, and all later changes as a run from each writer. If any depot writes any key, those runs repeat one another: each holds its writer's last word on
the same busy fields. They also tell the returning depot nothing final, so it cannot yet drop its own writes that have been beaten.

So a node proposes an epoch at once when a quarter of its neighbours turn up on an earlier epoch, if its overlay would take 10 s to cross a depot's downlink. It does not wait for its turn, since rival ballots cost little.
At 40 s it brings the timer forward, storm or no storm, and so it does at 200,000 undecided transactions. With `--compact-every 0` it does none of this.

We measured `scatter` on one busy machine: six real nodes, 3% of the data, rate and link speed, two depots away for an hour, and a heal 54 minutes into an epoch. The floor was 18.5 s.

    tideline-lab bench rejoin --workload scatter --scale 0.03 --hours 1 --age 2 --moment 0.9 --margin 5s --seed 11

| One run each, while the new merge and transfer were being finished | Seconds to converge | Received by a returning depot |
|---|---|---|
| No early compaction | 168 | 11.6 MB |
| At the start of the storm | 111 | 8.2 MB |

### What went wrong on the way

- **The first trigger fired for as long as the storm lasted.** The overlay grew again during the fetch, and a second epoch came just as the depots reached the first. It now fires only as a storm begins.
- **A large overlay may be a backlog that is still spreading.** The first node to hold it all proposed a cut that the others could not fold, and they fetched the same changes again as a candidate. That vote took two minutes.
  The rule had asked only that *one* neighbour hold as much. Now no neighbour may be catching up.

## Waiting for a backlog before fetching a candidate

[Entry 51](51-joining-in-a-storm.md) added a wait of 30 s for this, and could show no gain. We meant to delete it. The second mistake above gave us a whole rejoin with a compaction in the middle of the backlog, so we ran that with the wait and without.

| Seconds to converge | With the wait | Without |
|---|---|---|
| Seed 11, twice | 117 and 111 | 153 and 126 |
| Seed 12, where no compaction fell in the backlog | 76 | 74 |

So the wait stays. An operator or the timer can still start a compaction at such a moment. `TestVotersWhoAreCatchingUpWaitBeforeTheyFetch` fails without it.

## A slow fold

Nodes on different epochs trade no changes. The commit waits a while for slow folds, but a node that was still folding after that went on to the end, since that cost its link nothing. On contested keys a fold had taken four to six minutes.

| Option | Verdict |
|---|---|
| Estimate what is left of the fold, and what a fetch would take | Two estimates, each of which can be wrong by a lot |
| Wait a fixed time, and then fetch | One more timer, and every slow node pays for all of it |
| **Start the fetch at the commit, and take whichever ends first** | No estimate and no timer. On one core it takes at most twice as long as the better choice, and it may fetch a difference for nothing |

This is the longest that a write took to show on the slow node. It was simulated, with seven nodes on `leo`, whose other folds took 5 s. Each of the slow node's other jobs was held up for a second.

| The slow fold takes | Before | Now |
|---|---|---|
| 8 s | 0.3 s | 0.3 s |
| 10 s | 1.8 s | 1.8 s |
| 15 s | 6.8 s | 3.7 s |
| 60 s | 52 s | 3.7 s |
| 240 s | 232 s | 3.7 s |

The difference there was only 64 kB. At full size the last column is the time of a real fetch. The race also replaced a special case, which ran the fold after a slow one at the clients' priority.
