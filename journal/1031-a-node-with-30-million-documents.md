# A node with 30 million documents, a year old

2027-01-10

**Status:** four mends are in use. **The targets for memory and for age are missed.** It follows [journal 880](880-sealing-old-cuts.md).

**Summary:** the first real nodes of this size kept every old epoch's index in memory, and could read their whole snapshot after a fold that had already ended. With those mended a depot folds in about 950 MiB, where the target is 768.

## What the real nodes showed

| Fault | Cause | Before | After |
|---|---|---|---|
| Memory grew by one index at each epoch | The past cuts' lazy transposition held the value that it was made from, and so the parent's archive, and so every ancestor | 12 MB an epoch at a million documents, in any swarm in format 11 that is over 64 epochs old | None |
| A node read and hashed its whole snapshot after a swap | Its fold ended just after it had begun to fetch the same epoch. The builder found that on the shelf, and took it for a repair | 20 s of a core, and 450 MB | The fetch takes what is on the shelf |
| A status was dear, on the loop | It copied the clock of 42,000 writers several times, as did each run that was handed in, and each goal | 13% of the full nodes' profiles, with the benchmark's polls | One copy in a status, and none in the others |
| An empty fold and its checkpoint, among 130,000 writers | The fold sorted the whole cut three times to find those that had advanced | 0.66 s | 0.55 s |
| | A long clock was sorted by comparisons alone | 0.55 s | 0.42 s |

Each is one run on a busy machine, and the third has no figure after. Its commit says 13 ms for a status, which was a guess from that profile. The simulator checks no memory, and its swarms are too small for the second fault to cost anything.
We first blamed the leak on the cache of documents. A dump of the heap, with the path from a root to each index, showed the chain.

## The targets

| | Target | Measured | |
|---|--:|--:|---|
| A third of 3,000 sites return, as a hub dies | 60 s | [147 s](1071-a-fleet-of-3000-sites.md) | **missed** |
| A ship returns after 40 days, on 150 kbit/s, among 10,000 writers | 60 s | 5.6 s, and 5 kB, with its keys unchanged | met |
| … after three hours of its own 3 writes a second | 60 s | its writes are everywhere in 13 s | met, among 12 sites, on the benchmark's [kinder backlog](1030-fitting-3000-sites-in-half-an-hour.md#what-was-too-kind) |
| A ship relinks on 64 kbit/s | 10 s | 7.2 s | met |
| An idle ship's month; its memory | 100 MB; 128 MiB | [under 100](881-a-leaf-knows-few-writers.md#figures); 41 MiB, and 76 with 10,000 busy documents | met |
| A hub's epoch, for its age alone | 0.25 s | 1.22 s, where it was 1.85; 1.72 with 120,000 more restarts | **missed** |
| 30 million documents: to start | 768 MiB | 316 MB of heap | met |
| … to fold | 768 MiB | 926 and 949 MiB | **missed** |
| … to fetch; to do both at once | | 1,087; 1,335 MiB | |

The peaks are of depots that were given 768 MiB, with few edits. A hub's death after 3 MB of a ship's return can no longer be staged that way, since the ship now needs 114 kB. A ship's return after weeks of its own changes was not measured against twice its net change.

## What stands in the way

**The index.** It has 307 MB, or 330 bytes for each block of 32 documents. A fold holds two, and the end of a fetch three.

| Option | Why not yet |
|---|---|
| Read it on demand | About 40 places take the blocks as one slice |
| Map it from a file | Keys and extents point into it from anywhere, and only the collector knows when the last has gone |
| Share the unchanged part of each block between epochs | An hour of this workload changes the cells of nearly every block, and a first edit changes its records' hash too |
| Larger blocks for small documents | The layout is fixed at the import, and every read would scan more |

**The writers.** A manifest names every writer that there has been, and is encoded about five times in an epoch. What is left of the profile is spread over that, the maps that index those writers, and writing them out.
To be rid of it, a cut must leave out the writers that have ended, which is a new format. It is a twentieth of an hour's fold at this size.
