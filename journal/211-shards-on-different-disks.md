# Joining shards that other disks have folded

**Status:** in use by [the homecoming](216-the-homecoming.md). It finishes [131](131-a-fold-in-shares.md). Verdicts by groups have [since been built](256-verdicts-by-groups.md).

**Summary:** a returning depot cuts its backlog into slices by key, a few nodes fold each shard, and one node joins the results by asking them questions. The hash is that of an ordinary fold of the same cut, wherever the keys are cut.
The joining node fetches only the ranges at the seams. Every folder still judges every transaction.

## The problem
Entry 131 could join shares only on the disk that folded them, since it needed every block. A manifest needs only the ranges' hashes, but blocks and ranges end by running totals, so a cut moves those after it.

## The options
These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| The joining node fetches every shard | It would be the only source of the whole difference: 73 MB over 15 Mbit/s is 39 s |
| End a block and a range at each cut, and name the cuts in the plan | No second round. But the hash depends on the cuts, so no ordinary fold can check it, and paths, phrases and epitaphs need rules of their own |
| End them at each of the parent's ranges, and cut only there | One hash, but new keys under one prefix all fall in one shard |
| **Cut blocks and ranges again from each seam, until they fall in with the shard's own** | Chosen. It costs a second round of questions, and a third if a guess was wrong |

`bundle.Divide` moves a cut to the end of one of the parent's ranges, if that shifts under a quarter of a shard's load. Such a seam usually needs no mending.
Serving needed no protocol: a builder already took any range whose hash its disk had, so an open shard just offers its own.

A bundle has no name. A fold depends only on which changes its cut covers, so a slice that ends exactly at the cut is as good as any other.

## Results
- `TestAFoldGivesOneHashHoweverItIsCut`: 480 awkward epochs, in up to 80 shards on two disks, joined on a third. All had the hash of a whole fold. 130 took two rounds, 345 three, and 5 more.
- `TestBundlesFoldToTheSameEpochAsRuns`: 60 histories with claims, batches, counters and deletes.

## What is left
- **Verdicts by groups of keys are not built.** Every slice has all of its bundle's transactions, deletes and deadlines. That is cheap for `scatter`, but with 64 shards a backlog of claims or deletes is sent 64 times.
  A record could go to its keys' shards alone. The join would then have to pass on the groups that cross shards, and tell the last shard which records wait. Both would fit in the carry.
- The ranges that the join has mended are at first on its disk alone.
