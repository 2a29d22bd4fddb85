# A pool of one

**Status:** replaced by [entry 65](65-the-merge.md), in which a fold always adds increments into one sum. The limit at the end of this entry remains, and is in [the promises](../docs/promises.md#merging).

**Summary:** a compaction made a quarantined increment lose the name of the depot that had made it. A fold added a counter's old totals into one nameless sum, even when there was only one total, which saved nothing.
We made it do so only when there were two or more. In general, a snapshot of bounded size cannot keep every name.

**Background.** The first merge kept a running total, a *tally*, for each writer of a counter, and a fold added old tallies into the counter's *pool*. If a delete that had not seen them arrives afterwards, the increments are quarantined,
and those in the pool are listed with no `node`. Here the delete had already been seen by every node, but an epoch that had been proposed earlier did not hold it.

2027-01-04

The [outside check](34-a-third-outside-check.md#on-the-last-fixes) failed on seed 631672521: on a healed and quiet swarm, a compaction moved an increment out of its writer's quarantine entry,
into one with no `node`. The machine was shared throughout.

## What happened

| Seconds | From the record and the logs |
|--:|---|
| 16.05 | Depot 5 increments a new field, on epoch 10 |
| 16.14 | Depot 4, still on epoch 3, deletes the document. It reaches epoch 12 at 20.4 s |
| 18.4 | Depot 7, which is cut off, opens a ballot for epoch 13 |
| 21.9 | With the links back, a majority answers its ballot, and it folds the changes that it holds. The other six cannot fold that exact cut, and must fetch the result |
| 23.9 | All seven have the delete, are on epoch 12, and list the increment as depot 5's |
| 26.2 | Epoch 13 is committed, and at 27.1 s epoch 14, which the check had asked for |

Epoch 13's snapshot had been deleted by then, so we worked out what it held. Epoch 12 still named the writer. Epoch 14 held the delete, and no fold starts a pool in a deleted document. So it was epoch 13 that pooled the tally, and it lacked the delete.
We had guessed that an old proposal was rescued; it was the same ballot, merely slow. A story in `internal/merge` gives the same two entries from one fold.

## The cure

**That counter had one tally.** Pooling turned one entry into one entry, and forgot the writer for nothing.

| Option | |
|---|---|
| Voters refuse a candidate that pools what they know to be deleted | The delete may come just after they accept, and an accepted value must be finished |
| Pool an epoch later, or show a tally as pooled an epoch sooner | Whichever fold drops the name may lack the delete |
| A node that has shown the entry writes the name back after its swap | It would copy increments and take the originals, which is how [retries counted twice](31-corners.md) |
| **Start a pool only when two tallies would go into it** | Chosen, and the only one built. No counter has more entries than before |

`BenchmarkEpochs`, with six depots and three hours, before and after:

| | Disk, MB | Rejoin, MB |
|---|---|---|
| `freight` | 19.74, 19.74 | 0.3598, 0.3598 |
| `scatter` | 22.11, 22.16 | 1.448, 1.450 |

## What remains

A counter with two finished tallies is still pooled, and a delete that lies beyond that cut finds no names. A node that had the delete earlier sees the increments move to the entry with no `node`; the totals stay exact.
Some such limit must stay. A delete that saw none of n writers' increments may come at any time, and n entries can be listed only if the snapshot kept n names. [Every start draws a new writer](31-corners.md#concurrent-sets), so n has no bound.

A second story pins this. The outside check did not reach it, [until it had `--tally`](41-returns-seen-from-outside.md).
