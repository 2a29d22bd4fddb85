# One sender

**Status:** in use.

**Summary:** all bulk data waits in a queue for its link and class, and package `uplink` gives those turns by one table of weights. It replaces the pacing of seven senders.

## The problem

`transfer`, `handin`, `leaf`, `direct`, `aside`, `lapsed` and the relay's catching up each had a loop of their own around the token bucket, with five different bounds on a link's queue.
Priority was the order of the calls in `Replica.Tick`, and one overdraft. So leaves' updates and copies of lists got nothing at all while a return filled the uplink.
Spools of lapsed values were never charged, and nor was a long frame that a node only passed on.

## Options

We built one, and chose it by working through the others.

| Option | For and against |
|---|---|
| Strict priority by class | It is what there was. The lowest class waits without end |
| Turns between classes, and then between a class's links | A hundred leaves could not crowd out eight neighbours. But a class that is served fast on one link always loses its turn on a slow one, and starves there |
| Turns between links, and then between a link's classes | One long frame of a low class spends the whole link's turn many times over, and holds up its runs |
| **One order of turns for all queues** | Chosen. Where the uplink is the limit, the weights hold exactly. Where a link is, its queues at worst alternate. Its price: a class weighs more the more links it is on, so leaves have a low weight |
| Senders hand over their bytes | Simple, but a request that is cancelled, or changes that a run overtakes, would still be sent. So a queue pulls each piece when its turn comes |

The ratio of 4 between differences and runs is journal 32's. The other weights keep the old order, and have not been tuned.

## What moved

| Sender | Before | Now |
|---|---|---|
| `transfer` | its own fair queueing, and a measured room on each link | both are the scheduler's, for every class |
| `handin`, `leaf` | a loop each | a source of a dozen lines, and one `window.Window`. A depot's keeps its old fixed size as a floor |
| `direct` | an overdraft, 256 KiB queued, and the shortest message first | the highest weight. Its messages now go side by side |
| catching up | a round robin, charged by a guess | a source. Its batches are no longer encoded in parallel |
| `aside`, `lapsed` | each doubled and halved its parts; `aside` answered "busy" | one `window.Part`, and `ask` queues their frames at every hop |

The product got about 350 lines longer, where we had hoped for 500 fewer. The loops that went were small. Most of what looked like pacing is `transfer`'s gauge and its windows, which choose sources, and those stay.

## What went wrong

- A first version chose a request's class by its topic. A test with an urgent and an ordinary set under one topic got equal shares.
- We tried to size the parts of lists with `Window`. It grows by a quarter of a second's worth in each round trip, which is 6% over four geostationary hops. So `Part` keeps the doubling.

## Measured

Seconds to converge, with all of journals 670 to 672. Old and new ran alternately. The real nodes were six, at `--scale 0.01`, on three cores of a machine that was saturated.

| | Before | After |
|---|---|---|
| 60 simulated depots, two seeds | 15.2, 15.1 | 14.2, 16.5 |
| `freight`, two seeds | 21.6, 20.0 | 21.8, 21.2 |
| `scatter`, one seed | 108.9 | 114.8 |

On 32 cores that ran nothing else, with one seed:

| | Before | After |
|---|---|---|
| `freight`, 18 nodes, `--scale 0.03` | 23.5, 23.3, 23.1 | 23.5, 22.4, 22.4 |
| `scatter`, 15 nodes, `--scale 0.01 --link-scale 0.03` | 54.8, 47.9, 52.1 | 91.7, 58.2, 54.3 |

Journal 672 has what we changed after those runs of `scatter`. None of them called a homecoming, so sending its messages side by side has not been timed.
