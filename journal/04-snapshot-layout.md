# The snapshot's layout

**Status:** in use, with later changes: [entry 29](29-a-cheaper-rebuild.md) shortened paths, [entry 71](71-cells.md) keeps edited fields apart as cells, and [entry 72](72-phrases-on-disk.md) stores long values as phrases. *Seals* are now called value hashes.

**Summary:** every node must rewrite a 4 GB snapshot each hour on one core, though only short fields change. So each block of documents keeps its short values (the *hot* part) apart from its long ones (the *cold* parts),
and a new epoch shares the cold parts unread. That brought an hour's fold from 16.4 s to 6.4 s, and the rebuild after three hours away from 33 s to 6.3 s.

2027-01-04

## The problem
An epoch is 4 GB, and every node makes every epoch on one core, beside its clients. An hour of `freight` edits a tenth of the documents, scattered so evenly
that nearly every block of any useful size is touched, and creates and deletes about 11,000 each. The fold may take 10 s of CPU. A returning depot does the
same work for three hours' changes at once, and there it comes straight out of the 60 s.

All figures are from `go test -run - -bench Epochs -benchtime 1x ./internal/snapshot -depots N`, with the flags named. Times are CPU seconds on one processor,
with garbage collection and system calls. They are single runs on a shared machine with more busy threads than its 32 processors: the same run differs by a quarter
from one time to the next, so trust only the large ratios. "Rebuild" is applying the differences for three hours.

## What we built
```
a block in epoch 7      hot part: keys, short values      cold part      cold part
                                 │ rewritten                  │ shared       │ shared
the same in epoch 8     hot part, with the edits          cold part      cold part
```

- **Hot and cold parts.** A block of about 32 documents has one hot part (keys, metadata, short values; S2) and several cold ones (long values; Zstandard).
  An edit rewrites the hot part and shares the cold ones unread.
- **Self-contained records.** Nine documents in ten are copied as bytes. That is why there is no table of paths for each block, which we did not build: it would make
  every record depend on its neighbours, and the compressor removes the repeats anyway.
- **Boundaries from keys' hashes**, so that a fold and a rebuild arrive at the same blocks. The sizes are in the manifest, so nodes cannot disagree on them.
- **Packs shared between epochs**, hot apart from cold. A fold empties those that are a quarter garbage, within a budget; a small data set keeps no garbage at all.

## The wrong guess
We began with one cold part for each block (4fd42a3), reasoning that one write in 10,000 is too rare to matter. At full size the fold took 16.4 s and the rebuild
**33.0 s**. In a profile, compressing cold parts again was half of the fold and over four fifths of the rebuild's decoding: every create or delete recompressed
all its block's long values, and a random key is likelier to fall in a large block than in a small one.

Three changes followed (4f43416). Cold parts hold about five documents. A rebuild, which is in a hurry, writes its cold parts with S2. And a document's first values
go cold above 32 bytes, while one that has been edited stays hot up to 128. At 30 depots the rebuild fell from 1.83 s to 0.47 s and the fold from 1.19 s to 0.57 s.
The price is that small parts compress worse (a whole snapshot grew from 66 to 80 MB) and that the index in memory is three times the size.

## Options, at 30 depots (a twentieth of full size)
Measured at 40075dd. The workload's text had become less compressible since the figures above.

| Layout | Fold, s | Rebuild, s | Cold read, µs | Whole, MB | Disk during a fold, MB | Index, MB |
|---|---|---|---|---|---|---|
| **as built** (three runs) | 0.53 to 0.68 | 0.45 to 0.54 | 41 to 48 | 92 | 123 | 2.4 |
| no cold parts (`-far-bytes 100000000`) | 1.26 | 1.23 | 76 | 106 | 219 | 0.7 |
| the same, with Zstandard | 3.31 | 3.58 | 121 | 74 | 156 | 0.7 |
| Zstandard for hot parts (6e855f9) | 0.97 | 1.02 | 59 | 88 | 115 | 2.4 |
| one cold part a block (`-cold-bytes 1000000`) | 1.12 | 0.77 | 102 | 75 | 133 | 1.0 |
| larger cold parts (`-cold-bytes 6000`) | 0.58 | 0.55 | 51 | 87 | 123 | 1.7 |
| `-far-bytes 48` | 0.59 | 0.57 | 53 | 93 | 145 | 2.4 |
| `-block-docs 16` | 0.66 | 0.49 | 38 | 93 | 126 | 3.1 |
| `-block-docs 64` | 0.64 | 0.43 | 55 | 91 | 121 | 2.0 |
| `-block-docs 128` | 0.51 | 0.48 | 62 | 91 | 120 | 1.9 |

The split and S2 each halve the time. The block's size hardly matters to a fold, so reads decide it. Larger cold parts are within the noise and a little smaller:
worth another look on a quiet machine.

## Full size: 600 depots, 3 million documents
| | First layout (4fd42a3) | As built (40075dd), two runs | Bar |
|---|---|---|---|
| fold an hour, s | 16.4 | 12.5, 13.4 | 10 |
| rebuild after three hours, s | 33.0 | 12.2, 11.6 | |
| serve those differences, s | 7.6 | 6.7, 7.2 | |
| join from nothing: build, s / serve, s | 12.3 / 0.8 | 19.6 / 2.1, 20.5 / 2.2 | |
| whole snapshot, MB | 1,325 | 1,840 | |
| disk between folds / during one, MB | 1,599 / 2,609 | 2,206 / 2,500 | 5,000 |
| open, s / index in memory, MB | 0.04 / 16 | 0.24, 0.23 / 47 | |
| read a document that is not cached, µs | 119 | 64, 60 | |

The first column has the older, more compressible text, which accounts for about a seventh of the second's size. All but the last run were profiled.
The last had a quieter machine and was no faster, so **the fold misses its bar**, and the rebuild takes most of the 15 s allowed for a rejoin.
A fold is about a third Zstandard on the cold parts that creates and deletes touch, nearly two fifths merging and coding the changed documents, and a fifth
hashing, compressing and writing hot parts.

Of the rebuild's decoding, two fifths is those cold parts, a third is coding the changed documents, and a quarter is hot parts.

## Seals: a second round
**The problem.** The manifest hashed each cold part, so every node had to group long values alike, and a create or delete had to read, hash and compress its neighbours'.
In a profile at 100 depots that was 0.64 s of a 1.82 s rebuild and 2.15 s of 6.29 s of folding.

| Option | |
|---|---|
| Smaller or better-chosen canonical parts | not built: it shrinks the work but keeps it, and costs disk |
| Each document's hash in its record | not built: 32 bytes of noise in every record, which every fold, difference and rebuild would carry |
| A block's hash as the sum of its documents' | not built: it needs no storage, but sums of 256-bit hashes can be forged by whoever picks a few dozen values |
| **The documents' hashes (seals) in a part of their own** | 61ffc58. An edit shares it unread; a create or delete rewrites about 1 kB |

No hash now says where long values lie. A rebuild only cuts its list of extents. A fold compresses the cut parts again, within a budget, so that deleted values leave and parts keep their size.
Alongside: folds reuse their merge states, the wire reader moves an index instead of a pointer, and bulk reads reuse their buffers.

**Full size**, each run held to one processor. The machine was shared and its speed wandered by half, so columns that ran at the same time are paired, and only a pair compares.

| | Before | Seals (61ffc58) | Before | + new columns (f398ef8) | Before | **As built (176bbc7)** |
|---|---|---|---|---|---|---|
| | *alone* | *alone* | *paired* | *paired* | *paired* | *paired* |
| fold an hour, s | 9.0 | 6.6 | 10.2 | 9.2 | 9.5 | **6.4** |
| rebuild after three hours, s | 9.3 | 6.0 | 11.9 | 7.9 | 11.1 | **6.3** |
| serve those differences, s | 4.4 | 4.6 | 6.5 | 5.3 | 5.3 | **4.9** |
| differences, MB | 47.2 | 47.2 | 47.2 | 39.4 | 47.2 | **38.3** |
| read a document that is not cached, µs | 45 | 37 | 61 | 60 | 52 | **53** |

The whole snapshot is 1,841 MB as before, the index in memory fell from 47 to 34 MB, and the disk grew from 2,206 to 2,281 MB (2,581 during a fold): the seals are 96 MB.
"Before" is itself faster than the 12.5 s above, which was not held to a processor. We aimed at 6 s for the rebuild and 4 s for serving, and **missed both**, the second by a fifth.
What remains is flat. The rebuild is a third hashing and compressing blocks, and two fifths decoding the changed documents. Serving is two fifths coding them,
a quarter compressing columns and a quarter reading.

Other workloads, before and at f398ef8, single small runs:

| | Fold, s | Rebuild, s | Serve, s | Differences, MB |
|---|---|---|---|---|
| `churn`, 4 depots | 0.90, 0.40 | 0.12, 0.05 | 0.07, 0.05 | 0.35, 0.32 |
| `large`, 6 depots | 2.14, 1.04 | 2.53, 2.14 | 4.32, 3.63 | 110, 110 |
| `hotfield`, 12 depots | 0.15, 0.12 | 0.15, 0.10 | 0.08, 0.07 | 0.86, 0.75 |
| `scatter`, 12 depots | 0.82, 0.84 | 0.43, 0.38 | 0.34, 0.35 | 3.78, 3.24 |

**Tried and dropped**, at 100 depots unless it says otherwise:
- Larger cold parts, to win the seals' room back. With 6, 8 and 10 kB the disk stayed at 379, 378 and 381 MB; the whole snapshot fell (307, 299, 292 MB), but reads slowed (42, 52, 57 µs). We kept 6.
- Zstandard's default level throughout (60 depots): 6% less disk, but the fold went from 0.55 to 1.27 s, and to 0.96 s at the level above, which shows the noise.

We planted ten bugs in the new code. The tests caught nine; the tenth, accepting spare bytes after a block's values, is also refused by the range's size.

## What is left
- A rebuild puts work off. The first fold after it took 2.4 s against 1.4 s on a node that had never left (100 depots), and until then serving a whole snapshot
  takes 0.86 s instead of 0.48 s and 8% more bytes, since cut parts are trimmed as they are sent. A deleted value can stay on that disk until a fold rewrites its block or empties its pack.
- By our count, paths are about half of a hot part. A table of them in the manifest would speed all three jobs somewhat; we did not build it.
- A join from an empty disk pays for the small cold parts. A dictionary shared by the snapshot might win that back.
- Editing one long value stores all of that document's long values afresh.
- A fold shares cold parts unread, so it passes on damage that no read has met yet. Once a pack has shown damage its blocks are checked before they are shared;
  the rest is for `Verify` to find.
