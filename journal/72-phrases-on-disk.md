# Long values stored as phrases

**Status:** in use (`2445b14`). It extends the phrases of [29](29-a-cheaper-rebuild.md) from differences to the disk.

**Summary:** an empty disk fetched 1.8 to 2 GB, because long values are compressed a few documents at a time, and a general compressor learns little from 6 kB.
They are now stored as positions in a list of phrases that the manifest carries. The gain depends on the text.

## The options
Long values in parts of five documents, about 6 kB. "Workload" is the benchmark's prose, which is made of stock phrases and flatters any dictionary.
"Go source" is 1,200-byte pieces of Go's own source in random order, as an example of text that nobody made up for us. Each dictionary was learnt from other documents
than it was tried on. Single runs on a busy machine, so trust the sizes, and the speeds only roughly.

| | Workload: size | Go source: size | Compress, MB/s | Decompress, MB/s |
|---|---|---|---|---|
| Zstandard, as before | 47.4% | 44.4% | 103 to 146 | 400 to 450 |
| Zstandard with a 64 kB dictionary | 32.3% | 36.1% | 126 to 173 | 385 to 450 |
| phrases from 1 MB, with FSE for their positions | 19.7% | 37.0% | 64 to 109 | 385 to 485 |
| **phrases from 1 MB, one or two bytes for each** | **23.2%** | **42.8%** | 83 to 111 | not timed |
| the same from 2 MB | 20.8% | 38.7% | 81 to 121 | not timed |
| the same from 8 MB | 18.6% | 35.8% | 81 to 105 | not timed |

We chose whole bytes although FSE is smaller, because a part can then be *cut without decompressing it*. When a document is created or deleted, its neighbours'
codes are copied. Compressing those neighbours again had been a seventh of a fold. Differences still use FSE, as bytes matter most there.

We chose the smallest sample because every returning depot fetches the manifest, and the list is 72 kB of it. From 2 MB it would be 129 kB.

Zstandard's dictionary would be the better choice for text like Go's source, and is a library. But it would leave the workload's snapshot at about 1.4 GB by these ratios, and its parts cannot be cut.
On such text phrases are no worse than what we had, and a part that they shrink less than threefold is also tried with Zstandard.

## A list that only grows
Stored parts outlive the epoch that wrote them, so their phrases must keep their positions. The first epoch learns a list from its first megabyte. A later fold adds
to it only if the list does badly on its new documents, and more phrases would halve them. An ordinary fold therefore no longer learns anything.

A candidate that lost may have the very same range as the winner, stored with other phrases. Hashes cover content and not its stored form, so they would not notice.
A builder therefore reuses nothing from a manifest whose list is not a prefix of its own.

## What went wrong
At first any sample that its own phrases halved gave a list, even one of 256 bytes. Every later manifest then carried it. A simulated depot on a link of 300 bytes a second
could no longer fetch an epoch in time for a compaction that waited for it. A list must now pay for its own size too.

## Result
At a fifth of full size, a whole snapshot fell from 361 MB to 209, the disk from 435 MB to 277, and the processor time to join from 2.6 s to 1.6 s (one run each, side by side).
[Journal 71](71-cells.md#results) has the figures at full size.

## What is left
- The first megabyte in key order may be unlike the rest of an import. The rest then falls back to Zstandard, as before.
- A rebuild stores new documents with S2, because it is in a hurry, and they stay so until a fold rewrites their part.
- A piece of text that was repeated five times in a sample stays in every later manifest, even after its documents are deleted. [Entry 130](130-what-has-gone.md) ended that.
