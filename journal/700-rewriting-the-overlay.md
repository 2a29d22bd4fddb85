# Rewriting the overlay less

2027-01-10

**Status:** in use. Not yet measured on 600 nodes.

**Summary:** on 600 nodes, merging the overlay's tables took as much of a core as the fold beside it. Merges now spare the tables that the fold will drop, which saves a half to three quarters of their work around a compaction.
The rest take a third less time. And a start no longer decodes the whole overlay.

## Why merges cost so much

Under `scatter`, 6% of the entries go when four tables are joined. So a merge only moves bytes, at 600 ns for an entry, and each change is merged two or three times before its epoch ends. That is 1 to 1.5 µs a change, or about 4 points of a core.
But it comes in lumps, and a lump shares the core equally with a fold. And a table that joins both sides of the cut must be read whole after the swap. That would explain the 21 points during the fold, and the 19 after it, in [journal 653](653-600-nodes-again.md).

**The limit.** Snappy and the system calls take 215 ns for an entry, and the tables' format must stay one that 0.4.0 reads. No block can be copied whole, since every table has keys from everywhere.

## What each change gains

### Sparing what a fold will drop

`Overlay.Expect` is given the cut as the fold begins. It ends a merge that is under way, and later ones take only the tables beyond the cut. It needs no timer and no release: if the swap never comes, up to 16 tables stay as they are, and beyond that all are merged as before.

These are the bytes that merges read, in flushes' worth. Each is the mean of 16 epochs of 32 to 47 flushes, with small tables of skewed keys.

| The fold lasts | | Beside it | After the swap | Tables meanwhile |
|---|---|--:|--:|--:|
| 6 flushes, or about 90 s | before | 11.5 | 9.1 | 4.7 |
| | now | **4.0** | **1.0** | 7.5 |
| 20 flushes | before | 58.6 | 30.5 | 4.9 |
| | now | **31.0** | **17.5** | 8.8 |

**It costs reads three or four more tables while a fold runs.** To stop all merges would have cost up to twenty, in the longer case.

The 17.5 had another cause. A swap leaves a small table in front, and the plan merged any tail whose oldest table was outweighed, however large its second was. Now no table may outweigh all the others. A test holds that; the table above was not measured again.

### Copying entries

`crdt.ListJoiner` merges the encoded lists, and copies each entry's bytes. It leaves to the long way any document in which a writer has removed its own value.
Merging five minutes of `scatter` (407 MB unpacked) took **448 ns an entry, against 594 and 657**. That is one run against two on a busy machine, and it includes the quicker varints and the reading ahead that came with the fold's work.
Compression and the disk are now half of it. CI counts the statements: 196 for a change, against 241.

### Marking blocks

After a start the node searched all of its overlay for deadlines ([journal 641](641-one-node-under-live-traffic.md)), and again for puts that raced a delete. The second was the caller that that entry did not find.
Each block now has a byte that says whether it has either. It follows the block's prints, which 0.4.0 reads two bytes at a time, so a depot can still go back. The real 0.4.0 verified and served a folder of such tables, and exported the same documents.
A table that 0.4.0 wrote is searched whole, until a merge or an epoch replaces it. Memtables and kept runs are searched as before.

## Options that lost

**Another shape of tiers.** This is a model, in which a join of n flushes has the size n^0.93. An epoch of `scatter` has about 50 flushes before it compacts early, and an hour has 240.

| The fewest tables merged; how many times the newer must outweigh the oldest | Merges of a change, at 50 | Tables | At 240 | Tables |
|---|--:|--:|--:|--:|
| 4; 1, as now | 2.05 | 4.2 | 3.40 | 5.1 |
| 4; 2 | 1.92 | 4.5 | 2.64 | 5.9 |
| 4; 3 | 1.61 | 5.1 | 2.16 | 6.8 |
| 8; 3 | 1.35 | 6.0 | 1.90 | 7.7 |

Each merge that is saved costs reads about as much, so the shape stays.

**A bit in the table's first byte** would have been refused by 0.4.0, and one deadline would still have cost its whole table.
