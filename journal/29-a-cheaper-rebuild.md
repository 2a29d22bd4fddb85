# A cheaper rebuild

**Status:** in use in part. [Entry 71](71-cells.md) replaced its coding of edited fields with cells, and [entry 72](72-phrases-on-disk.md) stores its phrases on disk too.

**Summary:** a returning depot spent 13 to 19 s rebuilding the new snapshot from its old one and the difference. No single step was to blame, so we made four small changes: a table of field paths, putting off compression,
keeping hashes together on disk, and a list of common phrases. Together they took a quarter off the processor time, and a seventh off the bytes. Folding gained little.

**Background.** A snapshot is stored in blocks of about 32 documents ([entry 4](04-snapshot-layout.md)). A block's *hot part* has its keys and short values, its *cold parts* have the long values, and its *seals* are the hashes of those.
Parts lie in large files called *packs*. The *manifest* lists the snapshot's key ranges and their hashes. The *builder* is the job that does a rebuild. S2 is a fast compressor, and Zstandard a slower and better one.

2027-01-04

## The problem
In [the main job](22-on-real-machines.md) a returning depot spent 13 to 19 s fetching and rebuilding, on a core that it shares with everything else.
A profile of `BenchmarkEpochs` at full size had no peak. Of 7.5 s, decoding the changed documents took 2.3, compressing hot parts 1.1, reading them 0.9,
hashing 0.8, encoding records 0.6 and decompressing columns 0.6. New documents were 14.1 of the difference's 38.3 MB.

We looked for a design that leaves unchanged blocks alone, and found none: three hours change three documents in ten, so every block is hashed again however it is stored.
What we could do was to make blocks smaller, and put off what is not needed for the hash.

The machine was shared, with up to three busy threads for each processor, and one program's time wandered by half. **Only builds that ran at the same time compare.**
"A tenth" is the first 60 depots' documents with all 600 writers; "pinned" means that the builds took turns on one processor.

## Result
Full size, three builds side by side, pinned for serving, rebuilding and reading. Times are CPU seconds.

| | Before (e6a2b12) | As built, but S2 in a rebuild | **As built (71b2667)** |
|---|---|---|---|
| rebuild after three hours, two runs | 7.0, 6.2 | 5.9, 5.3 | **5.3, 4.8** |
| … with the old snapshot out of the page cache | 11.4 | 5.6 | **5.1** |
| differences, MB (net change 26.0) | 38.3 | 32.4 | **32.4** |
| manifest, kB | 77 | 156 | 156 |
| serve the differences, best of three | 4.3 | 4.0 | 4.0 |
| fold an hour, mean of three | 7.9 | 7.2 | 7.5 |
| read a document that is not cached, µs | 50 | 45 | 45 |

The last two columns fold alike, so their gap is noise. **Folding and serving gained little.** An earlier pair that was neither pinned nor in step, without the seals' packs,
gave only 7.5 against 6.9 s for the rebuild, and 8.5 against 7.0 s for the fold.

## Paths by position (b38b40a)
A *path*, such as `/berth/quay`, names a field, and every document used to spell out all of its own. Now the manifest lists them, and a field whose path is the next in that list spends no bytes on it. At a tenth, hot parts fell from 75 to 46 MB before compression, and from 28 to 24 after.
The list only grows, and a path is listed at its first use or never, so that a node which rebuilds an epoch writes the same bytes as one which folded it.

We expected a seventh off the rebuild, and got less: S2's time goes by the number of matches, and long repeated paths had been its cheapest bytes.

## Hot parts left uncompressed (20856c5)
| A tenth, pinned | Rebuild, s | Fold, s | Hot parts on disk, MB |
|---|---|---|---|
| before | 0.60 | 0.81 | 28 |
| paths and phrases, S2 throughout (9704352) | 0.54 | 0.75 | 24 |
| the same, with `hotCodec` set to `plain` | 0.46 | 0.69 | 46 |

A builder now leaves up to 512 MiB plain, and the next fold compresses them as it rewrites them. Folds keep S2: they are in less of a hurry, and their output stays.
That is a bet that processor time is scarcer than disk: at full size it saves 0.55 s of CPU, and writes 220 MB more. This disk wrote and synced that much in about 0.3 s.

## Seals in packs of their own (71b2667)
The benchmark had the old snapshot in the page cache, and real depots do not. Their profiles showed 9% of a rebuild in reading seals, a kilobyte at a time from among
gigabytes of cold parts. With the cache dropped (`-uncached`), a tenth took 1.22 s by the clock before, and 0.56 s after.

## Phrases (27d0c28)
Each key range's difference is compressed alone, and has about 31 new documents, too few for Zstandard to learn from. So we tried having the fold list common pieces of text (*phrases*) in the manifest, for a difference to refer to. Trials on 38 MB of them, in pieces of that size:

| | MB | The same trial on Go's own source |
|---|---|---|
| Zstandard, as before | 13.6 | 12.8 |
| with 100 documents as its dictionary | 10.5 | |
| with 400 | 9.9 | |
| phrases learnt from 400 documents | 8.5 | 13.2 |
| from 1,600 | 7.2 | 11.0 |
| from 1,600, in two rounds | 7.1 | 10.7 |
| from 1,600, joining only whole words | 7.2 | 11.5 |

We took the simplest, from 1 MiB (about 850 documents): 8.1 MB, for 81 kB more of manifest and 0.1 s of each fold. **The gain depends on the text.** The workload's prose is
made of stock phrases, and on source code there is little or none. So a source tries Zstandard too unless phrases shrink a column fourfold, and a fold that creates
less than 1 MiB lists no phrases.

- **A bug that we committed.** The phrases were first learnt from the fold's input. But two nodes' inputs may differ in values that the fold then drops, so they would have listed different phrases, and got different hashes.
  2,000 simulated histories did not show it; reading the code did. The sample is now what the fold keeps (69fb96c), with a test that fails the old way.
- Phrases are looked up in a trie. Our first, one hash table of all its edges, took half of a source's time. Most of the trie's nodes now lie just after their parents in memory.

## Tried or weighed, and left
- Starting write-back after each range (`sync_file_range`): of 240 MB's writing and syncing, 0.35 s became 0.31 s.
- Huffman codes for columns, and copying unchanged fields as bytes: not built. By the profile each is worth under a tenth of a rebuild, and the second needs a second encoder of records.
- **`scatter` is no smaller** (3.22 MB at 12 depots, 2.6 times its net change). Its bytes are tallies' numbers and times, which only a change to merging could drop.
  On `freight` those of all entries are now 14.6 of the 32.3 MB. `large`, `churn` and `hotfield` are unchanged in size too.
- **A join from an empty disk** sends 1.80 GB, where the documents compress to about 1.3, because 6 kB cold parts compress only twofold. It takes 18 s of CPU, half of it
  decompressing, within at least 150 s on `leo`. Storing cold parts in phrases might halve the bytes on this text. But stored parts outlive any one list of phrases, and every
  import and fold would pay for a slower compressor.
- A fold still spends a fifth of its time compressing the neighbours of created and deleted documents.
- A path stays in the manifest after its last document has gone, and a phrase can hold a much repeated piece of a deleted value until the next fold.
