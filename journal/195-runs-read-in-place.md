# Runs are read in place

**Status:** in use on epochs in format 9. It overturns an option that [entry 114](114-runs-become-tables.md) rejected.

**Summary:** to take in a backlog, a node looked up every key, and decoded, spelt out, merged and compressed every row, at about 1,500 ns a row. It now checks the run, stores it as it came, and notes which places it has.
Rows are decoded when somebody reads them, which for most is once, in the next fold.

## The problem

On `freight`, a returning node takes in 3.65 million rows from 600 writers. They come as 24 MB, and became 319 MB of rows and 137 MB of tables.
A profile of one full-size node gave 1.9 to 2.6 processor seconds for looking up keys, 3.2 to 5.4 for making tables, 0.5 for telling watchers, and 1.8 to 2.7 for merging those tables afterwards.
That was over half of its return. The next epoch threw all of it away.

## The options

| Option | Gain |
|---|---|
| A heap for merging the runs | 18% of making tables, and 11% of merging them |
| A cheaper entropy coder | At most 0.6 s of 4.4 |
| **Static codes, a fresh start every 16 keys, and an index by place** | A spike took 90 to 135 ns a row, without checks, and without the 6% of rows that it could not take |

## What was decided

- **The format is the gate, and not each link's version.** An epoch is in format 9 only once every member has upgraded. So no run is ever packed twice, or converted for a neighbour.
- **A kept run lies in an ordinary table,** after its blocks. A file kind of its own would have needed its own listing, damage, salvage and extents.
- **Only plain edits are kept.** Creations, deletes, deadlines and transactions go in a run of the old kind beside them, so the judge sees what it always did.
- **Every row is checked on arrival.** That is a third of what is left. Without it, a malformed run would be found by a client's read, long after its sender could be blamed.
- **A run that outlives its epoch holds the old snapshot on the disk,** until a merge has spelt it out. Converting before the swap would have held up the swap. The price is that damage to the old snapshot then costs
  those tables, which are fetched again; and while the adopted snapshot is damaged, the node cannot pack those writers' changes afresh.
- **The bytes stay on the disk,** with a checksum in memory for every 512. The spike's index took 8 bytes for each key of each run and 4 for each key of the snapshot. A radix sort makes that 2, and 4 for every 256.
- **Watchers are told of the keys under their own prefixes.** A reset for each table would have had every client scan again fifty times in a return. A watch that was disconnected meanwhile is reset.
- **The scrub also waits while runs are taken in,** for ten minutes at most. It costs 16.6 s at full size.

## Measured

`tideline-lab bench rig --seed 11 --age 2`, in processor time. Each pair ran at the same moment, on a machine so busy that phases which had not changed differed by up to a third.

| For each row | `freight`, half size, first pair | second pair | `scatter`, 3.3 million rows | `freight`, full size, after |
|---|--:|--:|--:|--:|
| taking it in, ns | 1,215 → 260 | 1,353 → 250 | 1,135 → 193 | 258 |
| merging afterwards, ns | 406 → 80 | 480 → 79 | 512 → 52 | 73 |
| scanning and packing, ns | 3,612 → 3,009 | 2,355 → **2,913** | 1,777 → 1,646 | 2,550 |
| the next fold, ns | 3,315 → **4,519** | 3,768 → **4,154** | 1,606 → **1,691** | 3,518 |
| bytes sent | 6.45 → 6.29 | the same | 6.29 → 5.78 | 6.02 |
| the whole return, s | 4.66 → 2.47 | 4.76 → 2.33 | 6.42 → 1.78 | 4.78 |

**The aim of 200 ns is missed on `freight`.** Of its 250, about 85 check the rows, 80 make a table of the creations and deletes, and 50 look up the deleted keys. To spell those keys out would cost about as long on the links.

**The fold is a tenth dearer.** Reading the overlay was 0.3 s of it at half size, and is 1.0. A third of that reads the snapshot's blocks for their keys, which the fold then reads again. Sharing that read is not built.

**Packing gained nothing that shows.** The coding itself fell to about 0.5 µs a row, but most of the phase is the scan and finding the keys' places.

`BenchmarkKept` has 600 made-up runs in 20 tables, with the snapshot's keys in memory:

| Rows | Memory | Any key | A key that all 600 wrote | Reopening | Scanning |
|---|--:|--:|--:|--:|--:|
| 3.6 million | 12 MB | 15 µs | 3.2 ms | 0.09 s | 1.2 s |
| 50 million | 79 MB | 95 µs | 5.9 ms | 1.1 s | 19 s |

Those were taken before scans read ahead. The hot key costs a read of the disk's cache for each run, once; it is then a cached document.
`BenchmarkRestart` replays and flushes a full memtable in 1.0 s. So a restart with no claims to judge needed no other work.

On 600 full-size nodes, whose cores are about half as fast, one returning node spent 1.7 s taking in all of its runs, and 0.5 merging. One that stayed spent 1.1 and 1.8. Before, a returning node spent 6.8 s on runs and their keys in just one stretch of 20 s.
A quarter of taking in is now the listing of each table, and the superblock. Under 0.1 s went on runs that had to be spelt out.

## What went wrong

- **We expected a row to decode in 120 ns in a fold, as it does alone. It took 700.** Neighbouring keys lie in different runs, and the fold pushes each run's codes out of the cache between them.
  Codes with no lookup table, 88 bytes each, took that part from 1.0 s to 0.8, and cost the check 11 ns a row. Reading 8,192 keys ahead, one run at a time, took it to 0.35. That is the difference between the two pairs above.
- **A line between knots is a bad guess at the times of batches.** Such a run was 30% larger than in version 7. If its times are few, it now lists them. One depot's backlog on `scatter` went from 6.9 bytes a row to 5.0, where version 7 took 6.0.
- **More tables exposed a cost in every cached read.** After any change to the list of tables, a cached document found what was new by comparing two clocks of 600 writers, into maps. On 600 nodes that was already 15% of all request time.
  Each layer now carries the count of applies by which it was complete. Its own gain has not been timed.

## Not built

- A run whose writer has changes in a memtable is spelt out and logged, since its table would have to come before them. It is now logged as plain rows, which are about ten times its packed size.
- A backlog that is handed in, or that was packed again after a swap, is in version 7, and costs what it did.
- Small tables of runs soon pass the 16 at which a busy node merges, and that merge may take in tables of live changes too. We take that for the 1.8 s above, but did not check.
- The sift and the search for superseded values scan all kept runs, though they want only the keys that this node wrote.
