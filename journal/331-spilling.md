# 331. Undecided claims spill to disk

**Status:** in use.

**Summary:** all that a replay knows of undecided claims is in one ordered map, whose leaves go to scratch files beyond a budget. That bounded the memory, and made judging 15 times dearer.

## The problem

A claim is judged again whenever a rival arrives, until an epoch decides it. The replay kept about 500 bytes for each claimed key, and a fold built a second replay.
With four million bookings and no epoch, [three nodes held 3.3 GiB each](bugs/undecided-claims-exhaust-every-nodes-memory.md), and every compaction killed all three.

## The options

| Option | Outcome |
|---|---|
| Compact sooner | Done too: early compaction counts keys. But a region that is cut off cannot compact |
| Map a file into memory | Not built. It has no checksums, and a bad sector would end the process |
| A B+ tree whose leaves spill (`base/spill`) | Chosen. The same bookings peak at 716 MiB |

Every write forks the replay, so a copy of the map takes constant time, and shares each node until one side changes it. Nothing in the files outlives the process, so a leaf that does not read back only has the replay made again.

## What it cost, and what went wrong

- 100,000 rival batches took 4.6 s to judge, where they had taken 0.30. Entries [207](207-the-ledger-s-map.md) and [255](255-quiet-keys-and-grouped-lists.md) tell what was won back.
- The pool at first wrote its files under its one lock, so [a stalled write stopped every request](bugs/stalled-scratch-file-stops-reads-and-writes.md). It now may be over its budget by half instead.
- On a full disk, all that is new stays in memory.
