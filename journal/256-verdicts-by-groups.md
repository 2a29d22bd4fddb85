# 256. A shard judges only its own transactions

**Status:** built, for format 9. It finishes [211](211-shards-on-different-disks.md).

**Summary:** a large bundle's records go only to the shards of their keys, and a folder judges only the groups of keys that reach into its shard.
What crosses shards passes through the node that joins them, in one more round of questions. One shard in 64, of a region's 7.8 million bookings, folds in under 6 s of one core.

## The problem

Every slice had all of its bundle's records, deletes and deadlines, and every folder judged them all, with the whole tail. That suits `scatter`, which has a few dozen in a bundle.
But 200 depots that book berths while they are cut off together bring 39,000 transactions each, of which none is [spent](206-spent-claims-stay-home.md).
Each would have sent its records 64 times, and each folder would have judged for six minutes or more.

## What a verdict depends on

A transaction builds only on others that wrote one of its keys. So shared keys divide transactions into groups that can be judged apart. Reading the replay for exceptions found three:

- A rebuttal names a writer and no key, and a write that bars takeovers names all that its depot saw overturned. Those records go to every shard.
- The record of a transaction that waits must stay in the snapshot, under a key of its own in the last shard. That shard needs all that wait, and no other. A census finds them without judging any.
- A deadline was held back while the transaction that spanned its document's creation waited, going by numbers alone. That could be a chain of claims on another key. In format 9 it must be on the same key.

## The options

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| A folder asks other shards' folders for a key's transactions, until nothing new comes | It spreads the bytes best. But folders would wait on one another, in a protocol of its own with its own failures |
| The returning depots fold, since each holds the whole region's backlog | Not so after an even split, or for depots that were alone |
| Each slice also has a margin of its neighbours' keys | No margin is ever sure to be enough |
| Guess that nothing crosses, and fold again if it does, as for the carry | What a fold drops has been spooled by then, under the wrong verdicts |
| **Survey each shard first, and pass on what crosses with the join's questions** | Chosen. It needs no new request, and any folder can still answer any question |

Three things keep the joining node's uplink out of it.

- A bundle with up to 512 records, deletes and deadlines sends them to every shard, as before. If all are like that, there is no survey.
- A depot sends to every shard the groups that its own batches tie across shards. So an application whose batches tie everything costs what it did.
- Keys that are written together mostly share a prefix. An offer cuts its sample keys down to the bytes that 99 in 100 of its batches have in common, and no cut so short can part such a batch.
  A cut inside each seam's bay would have sent an estimated 20 to 30 MB through that one uplink.

## Measured

| | |
|---|--:|
| `BenchmarkShardOfClaims`: 122,000 transactions of 200 writers, on one busy core | 47 µs each, 5.7 s |
| of which the survey; judging; folding the documents | 0.6; 3.6; 1.4 s |
| of which unpacking the slices, six times over | 1.4 s |
| Their slices | 21 bytes each, 2.5 MB |

Real nodes gave these, with writes running and clean audits. They shared two busy cores, so each folder folded all eight shards on a fifth of one, and the times say little of a real swarm.
Each had `--workload contend --seed 8101 --age 0 --link-scale 1`, and a real depot's share of the documents.

| Nodes | Outage | Bookings played | Seconds |
|--:|---|---|--:|
| 9 | three `together` for an hour | one in four | 10.9 |
| 9 | four `together` for an hour | all | 38.5 |
| 8 | `split,kill`, for an hour | one in six | 15.9 |
| 6 | two `alone` for three hours, with no homecoming | all | 9.1 |

**There is no figure for 60 depots.** Both runs ran out of time before the heal. In the second, each played hour of a region took 340 s: every booking first scans its bay, and
[a scan takes each document whole](bugs/busy-document-must-fit-in-memory-after-a-restart.md). Its writes probably also race far more often than in real time.

## Checks

`TestShardsThatJudgeOnlyTheirOwnGroupsFoldTheSameEpoch` compares the hash with that of a whole fold, in 120 epochs with stray batches, deadlines and a missing writer. Half of the simulator's histories divide even the smallest bundles.

## What is left

- If other depots' batches tie together keys that no returning depot's do, all their records pass through one uplink. Past 16 MiB the homecoming is given up, and runs are sent.
- A divided bundle's deletes are not in the next shard's slices, so that shard guesses its carry wrongly more often, and is folded twice.
- An application whose batches tie all keys together gains nothing.
