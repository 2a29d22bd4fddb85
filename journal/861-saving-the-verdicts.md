# 861. Saving the verdicts, for a fold and a restart

**Status:** built. It has been measured with 2.5 million undecided claims, and not with the target's 8 million. It has not been run on real nodes.

**Summary:** a replay that has outgrown its memory is saved, and a fold or a restart goes on from there. A restart with 2.5 million undecided claims took 6.6 s, where 1.6 million took 67.
A fold of claims takes under half as long, and its judging counts as headway.

## The problem

A restart and a fold each judged every undecided claim. [On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) that was also why 539 nodes fetched an epoch that they could have folded.
A fold's headway went by the parent's blocks. It stood at 0% while the fold judged, and would have stayed near that afterwards, since all the claims lay among a few blocks.

## The options

| | |
|---|---|
| Save only the verdicts, at two bits a change | The next claim needs its key's holders. Not built |
| Keep the last 250,000 claims, and rebuild a group from the overlay for anything older | One late claim can tie in every key. Not built |
| For a fold, take back from the live replay what lies beyond the cut | The lists cannot take a notice back. Not built |
| For a fold, keep a fork from when the ballot was heard | One writer that lags at the proposer makes it useless. Older forks would hold about 40 MB each. Not built |
| **Give the scratch files names, and save where each page lies** | Built. One mechanism serves both |

## How it works

- Files are only added to, and every page has a checksum. A save writes the pages that are only in memory, and keeps the files that it needs from being removed.
- Saves begin once a replay is as large as its budget, at about 110,000 claims. The last two are kept, and a fold takes the newest that its cut includes.
- From two and a half budgets on, a save is synced, and listed in `claims/saved`. The next is due when a restart would have to read a million entries of tables. We first saved at every checkpoint, which wrote 72 MB each time.
- A save is not used on another epoch, if the clock lacks any of it, if a sift has taken back any of it, or after damage to the overlay or the log. A fold also refuses one that has a takeover which its time would rebut.
- A page that does not read back costs what it always did: one request fails, and everything is judged afresh.

**An epoch now rests on a replay's giving the same verdicts in any order of arrival.** Only views did before. `TestEveryWayOfJudgingGivesTheVerdictsOfTheLongWay` saves and resumes, and the simulator's depots have so little memory that they save too.

## The numbers

A fold of 200,000 claims took 34 µs for each, and now takes 15: see [the table](860-waiting-less-for-memory.md). A save takes 0.1 to 0.3 s of a core.

`BenchmarkRegionWithNoQuorum` is one of 200 depots that are cut off together. This is one run on a busy machine, with 3 million writes, which is what our scratch disk allowed.

| | |
|---|--:|
| Undecided claims | 2,521,682 |
| Taking them in, with checkpoints, merges, saves and its own writes | 203 s, or 68 µs a write |
| Heap, with the benchmark's input | 379 MiB |
| Scratch files, with two saves | 2,758 MiB |
| **A restart, until the first view** | **6.6 s:** 1.9 to open, and 4.3 for what came since the save |
| Sealing its own backlog for a homecoming | 0.55 s |
| Folding all of it alone, from a save | 19 s |
| The swap to that epoch | 0.02 s |

The restart found its files in the kernel's cache. Only the list of pages grows with the claims, at about 3 bytes each, so we expect much the same of 8 million.

### `together` on 600 nodes

It has still not been run, there or on real nodes here. Nothing that a returning store does at the heal was long, above. The cost is in reaching the heal: each returning node takes in 10.8 million played steps.
At 68 µs that is **12 minutes of an ordinary core,** besides its links and its own 54,000 steps, and perhaps 25 on the slowest. Each also needs about **10 GB of scratch disk.** We have not made that cheaper.

## What is left

- Scratch disk is not bounded, but by the docket's 32 GiB. It takes 1.1 KB a claim.
- Below the size at which saves are synced, a restart judges everything. That took 11.7 s with 420,000 claims, so we lowered the size from three budgets.
- After damage, or while `tideline losses` lists any, a restart judges everything.
- `layout` in the docket must be raised when the meaning of a record or a list changes. A test catches only a change of shape.
