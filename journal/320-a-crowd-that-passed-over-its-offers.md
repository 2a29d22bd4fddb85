# 320. A crowd that passed over its offers

**Status:** built. It changes no frame. It has been run only in the simulator.

**Summary:** on 1,000 depots, `freight` took 70.4 s, though the links were done after 22. Three in four returning depots then waited 10 to 45 s more.
Two rules disagreed about which gaps need a run, so a node could wait for offers that it already had. Useless offers prolonged that wait without bound. Both are mended.

## The problem, and how we knew

A late node's links were nearly idle, and it had half of its core to spare. Its lag went back to its swap. Then it received about 1 MB at once, and was current some 6 s later.
So a group of writers had waited on one thing, which was the node's own. That fits [the crowd's wait](200-who-packs-a-run.md), and reading it showed two faults.

1. A node waits for an offer if a writer's gap goes back to the cut, and is over 256 changes. But it took an offered run only if that had over 4,096.
2. Any new offer for a waiting writer prolonged the wait by about a second, even one of a short run that began far ahead. Among 1,000 nodes, some neighbour has always just mended a hole with such a run.

The simulated storm gave every writer 100,000 changes, and so passed in 21.9 s with 1,000 nodes. In the benchmark a played half hour is a few large batches.
We estimate that a depot which stayed had made about 4,000 changes since the cut, so that only some fell between the two rules. A real fleet would meet this in the first 80 s of an epoch, or at any time with slow writers.
We had no trace from a late node. **The cause is matched, and reproduced in the simulator, but not proved for that run.**

## What changed

| Change | Its own gain, in a simulated storm |
|---|---|
| A node that is not streaming a writer takes any run that it would wait for | See below |
| Only such a run prolongs the wait | Not measured alone. With a useless offer every 100 ms, 45 nodes had not converged after three minutes. With both changes they take under 25 s |

With 60 nodes, no added offers, and one seed:

| Each stayer's changes | Seconds, before and after | Scans | Runs packed |
|---|---|---|---|
| 400 | 24.1, 20.1 | 146, 60 | 439, 220 |
| 2,000 | 24.2, 20.0 | 143, 60 | 463, 219 |
| 3,000 for a quarter, and 5,000 | 19.8, 19.7 | 96, 60 | 262, 220 |

The tests are `TestAStormTakesNoLongerIfTheTailsHaveFewChanges` and `TestOffersOfUselessRunsDoNotKeepACrowdWaiting`.

## Wrong guesses

Doubled timeouts would have ended at a few fixed times, and the late nodes were spread evenly. A packer is held back only by 48 MB of unread runs, and all of them came to 17.
Before the run we had looked for limits between 600 and 1,000 nodes, and found none. This fault goes by the number of changes.

## What is left

No node converged before 33.5 s. Two returning depots, on one machine, fetched at a trickle and swapped after 26 and 29 s, and all waited for their backlogs. We take that for the machine's network, but did not prove it.
So that run would have missed 30 s even with this fix.
