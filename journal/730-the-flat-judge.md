# 730. The flat judge

**Status:** built. It changes no verdict. The targets of 12 µs a claim, 25 for a late one, and 10 s for a restart with 8 million are all missed.

**Summary:** transactions, keys and lineups are now flat records in pages that fork and spill. The lists that keep batches whole are filled in only for an incarnation in which a delete or a deadline may have raced a batch.
A claim with a `ttl` costs a third to a fifth of what it did, and a region's late claim a sixth. A plain delete of a lock with a long history holds other clients up for 15 ms, where it was 3.7 s.
A restart with millions of undecided claims is no quicker, and they take as much scratch disk as before.

## The problem

[Quiet keys](255-quiet-keys-and-grouped-lists.md) and [bulks](310-claims-in-bulk.md) helped only keys on which nothing raced and no deadline was set, and our benchmarks had no others. But the manual advises a `ttl` for every hold, and holds race.
Such a claim made about a hundred searches of the spilling map. And to rouse a key took as long as its history, in the commit queue and again under the judge's lock.

## The options

| | |
|---|---|
| A flat judge for ordinary claims, which hands a connected group of keys to the ledger when anything else touches one | A spike took 13 to 18 µs, with no forks and no spilling. But one takeover would hand over a whole bay, or every key if batches tie them all, and that is long work under a lock. Not built |
| One flat engine, with flat forms of all the lists for deletes and deadlines | By estimate six more items for each key of a batch, and no old code left to compare with. Not built |
| Judge each key by walking its history, with no lists | Quadratic for queues and sets, which is why the lists exist. Not built |
| **Flat lineups for every claim, and the old lists for just the lives that need them** | Built |

## What was built

1. **The docket** (`crdt/docket`) has every transaction, whatever its sort. A lineup is one ordered tree, whose items say which lanes they are in. A transaction lists those that depend on it. The rules, and the way that a change is passed down a lineup, are the old ones.
2. **Lives are listed only on a race** (`crdt/replay_lives.go`). Each rule for batches is about a pair: a batch, and a notice of a delete or a deadline in the same incarnation. Each pair is tried as it forms, by the part of the rule that goes by no verdict.
   Until one could matter, the lists hear of neither. That is sound because the old replay already had to take any notice late: to list a life is to let its notices arrive. So takeovers and plain deletes are ordinary, unless they race a batch.
3. **Pages** (`spill.Pages`) of 512 bytes, copied when a fork first edits them. They have three quarters of the replay's budget, and scratch files of their own.

That deletes quiet keys, bulks, the intake and `spill.Grouped`. Without its tests, `internal/crdt` loses 718 lines, the docket has about 1,570, and `base/spill` gains about 210.

## The numbers

These are processor µs for each claim, for the whole store. The input is that of `BenchmarkRacingClaims` with a `ttl`: 200,000 writes by 400 depots that see one another half a second late, and then 300,000 from a region.
The disk is in memory. The machine was shared, at a load of about 100 on 32 cores, and the builds ran side by side on a core each. The same build varied by a quarter.

| | Live | As runs | Restart | Fold | The region's | A fold of all |
|---|--:|--:|--:|--:|--:|--:|
| Before | 95, 111, 108 | 104, 111, 111 | 120, 110, 122 | 157, 167, 144 | 319 | 301 |
| Flat records, and lives listed on a race. Pages spill into the map | 52 | 55 | 51 | 60 | 140 | 181 |
| and pages have their own files, keys a hash table, and each claim is played as it gets its turn | 48 | 35 | 34 | 31 | 53 | 69 |
| and a fork uses again what the last one copied | 43, 42 | 33 | 33, 32 | 25 | 54 | 72 |
| and its buffer and dropped pages too | 34, 41 | 31, 32 | 24, 33 | 27, 27 | 47, 54 | 64, 65 |

Every run folded the same epochs as the old build. The three changes in the third row were not timed apart.

| One run of each | Before | After |
|---|--:|--:|
| No races and no `ttl` (`BenchmarkClaimsOf600Depots`): live, runs, restart, fold | 56, 48, 27, 29 | 38, 32, 25, 22 |
| Leases on two keys, each renewed 40 times in a batch: live, restart | 134, 106 | 83, 84 |
| The longest wait on another key (`BenchmarkDeletingABusyLock`), ms | 3,743 | 15 |
| Statements for each of 10,000 claims that meet | 10,800 | 6,628 |

With no epoch, no races and no `ttl`, on a real disk, and a limit of 768 MiB:

| Undecided | Live, before | After | Heap, MiB, before | After | Scratch, MiB, before | After |
|--:|--:|--:|--:|--:|--:|--:|
| 405,000 | 63 | 46 | 333 | 288 | 227 | 257 |
| 809,000 | 90 | 52 | 376 | 331 | 629 | 654 |
| 1,213,000 | 96 | 68 | 356 | 302 | 1,020 | 1,000 |
| 1,616,000 | 86 | 70 | 396 | 336 | 1,374 | 1,364 |

The heap includes the test's own. **The restart after the last took 69 s before, and 67 s after.** So 8 million would still take over five minutes.

## Wrong guesses

| | |
|---|---|
| That 200,000 claims would fit the budget | We reckoned on 340 bytes each. They take about 900, so even one epoch's spill |
| That pages could spill into the map | Each miss then read a leaf of 4 KiB, and each eviction wrote one. That was about half of all the time |
| That a B+ tree would do for keys | Its searches took 12 µs of a live claim, nearly all in waiting for memory |
| That a claim which names a dead incarnation could have all its key's lives listed | One plain delete then listed a batch lock's whole history. Now only lives that lack an End are |
| That fresh memory is cheap | With no quorum, and a test that leaked, the collector took half of the time, and a live claim 205 µs |

## What stands in the way

A live claim's profile is now flat. The largest item, finding a page, is a tenth of it, and is all waiting for memory. The store outside the judge takes 8 to 10 µs on this machine, which is most of the target.
The spike had no forks, kept everything in memory, and dropped the notices. To come nearer, a claim must take fewer bytes, so that an epoch's fit the budget, and touch fewer pages.

- **A restart still judges everything before it answers.** Over half of it is reading and writing pages: records come by writer, notices by key, and turns by time. No judge gets to 1.25 µs a claim, so the verdicts must be saved.
  Pages have no pointers, so a checkpoint could keep their files, with the charts that say where each lies.
- **A life with over 8 batches and over 8 notices is listed,** to bound the pairs. So a lease that is renewed in batches gains little. So does a plain document that has both deadlines and batches, since all its key's lives are listed.
- **To list takes as long as the life, or the key, has batches.** A node's own write can cause that under the lock, as when it gives a first deadline to a plain document that 100,000 batches have edited. We have not timed it.
- A docket holds 32 GiB, or about 40 million claims. Beyond that the replay fails.

## Checks

`TestEveryWayOfJudgingGivesTheVerdictsOfTheLongWay` plays races, deadlines, takeovers, plain deletes, batches, retries, late arrivals, epochs, forks and restarts, in formats 8 to 11. `Replay.TheLongWay` now lists every life, and gives all turns before it plays any.
Of four faults that we planted in `replay_lives.go`, its first 300 histories found three. The 307th found the fourth, so it now has 600.

The long way shares the docket, so it cannot check that. For one build we therefore ran the old replay beside every new one, and compared them after each judgement.
They agreed on 300 of those histories, the golden folds, 1,500 tales of each sort and 160 simulated histories. One of those histories did not converge in time, as it had not before the change. `TestThePreviousReleaseFoldsAlike` keeps such a comparison in the tree.
