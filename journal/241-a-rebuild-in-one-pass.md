# A rebuild in one pass

**Status:** built. It misses its aim of 1.5 s.

**Summary:** a returning node's rebuild filled its core for 11 s on 600 nodes. Much of that came from [a difference that was too large](240-why-the-difference-was-twice-the-rigs.md). The rest is flat, and about half of it is hashing, decompressing and system calls.
Removing searches and second passes took 15 to 25% off. No format changed.

## The limit

These are processor seconds at full size, from profiles of `bench rig --seed 11 --scale 0.4 --age 12`. Other work kept every core of the machine busy.

| Work that this format needs | Counted | Seconds |
|---|---|--:|
| SHA-256 | about 500 MB: all cells, and the records of over half the blocks | 0.35 |
| reading and writing | about 550 and 170 MB | 0.43 |
| S2; FSE; phrases | records; 16 million symbols; 26 MB of new documents | 0.14; 0.15; 0.15 |
| copying and checksums | | 0.18 |
| in all | | 1.4 |

That leaves 0.1 s of the aim for decoding 3.2 million entries, which takes 0.43, and for blanking, passing over 1.3 million records and listing 97,000 blocks.
One write in 5,000 creates or deletes a document, but the keys are random, so those alone change the records of 43% of the blocks.

## What changed

| | Seconds, in runs taken in turn |
|---|---|
| before | 3.58, 3.71, 3.57; later 3.66, 3.49 |
| patches from noted copies; new cells laid straight over the old; blanking that reads only hidden fields | 3.41, 3.10, 3.16, 3.06 |
| and phrases looked up in runs; varints as words; small new documents stored plain; fewer maps, locks and buffers | 2.56, 2.91, 2.57, 2.93, 2.90 |

Later, with the machine far busier, ten runs of the first build and of the last at the same moment averaged 3.65 and 3.10 s. Two runs of each in turn showed no gain at all.

Single changes were smaller than the noise, so these are their shares of profiles. Making patches fell from 7% to 1%: a builder knows what it copies, and used to find that out again by comparing.
Expanding phrases fell from 0.24 s to 0.15. S2 took 0.08 s on new documents, and gained little on so few bytes. Allocation fell from 360 MB to 220.
Reading value hashes ahead, and writing the index's numbers as words, came later and were not timed apart.

## On 600 nodes

| | Before | At `be7a5cec` |
|---|--:|--:|
| the difference, MB | 47.9 | 18.0 |
| one returning node's fetch, seconds | 14.9 | 6.8 |
| its rebuild, processor seconds | 6.8 | 2.8 |
| one that stayed, making differences | 2.8 | 1.0 |

The median fetch took 6.7 s, and nine in ten were within 8.1. The slowest two, at 11 s, shared a slow machine.

## What we left

- **The last few pieces.** The slowest tenth of those nodes received almost nothing, and had little to do, for their last 2 to 3 s. We suppose that they waited on stalled sources, and did not prove it.
  `TIDELINE_STORMS=stalls` gives `TestStorms/target` such a tail: over four seeds the slowest took 9.2, 8.6, 8.3 and 9.3 s. [Repeating a silent link's requests at once](patches/repeat-last-requests.patch), in a fetch's last sixteenth, gave 8.2, 9.2, 8.2 and 8.0.
  Repeating any overdue one gave 7.8, 8.8, 8.4 and 9.2, and 3% more bytes on `geo`. That is too near the noise, so neither is in use.
- **Making differences** still takes 1.7 to 2.8 s for all ranges, though it allocates a third as much. Two fifths of that is expanding new documents and finding their phrases again.
  To copy the stored phrases would save most of that, but cost about 2.5% more bytes of prose by estimate, since no phrase could then span a value's length. On 600 nodes those that stayed had a third of their core to spare during the fetch, and nothing of their uplinks. So we kept the bytes.
- **A hash that is a sum over records** would spare most of the hashing. Such sums are far easier to collide, and the records would still be read.
- **Two SHA-256 streams at once** might save 0.15 s, and would take our own assembly.
