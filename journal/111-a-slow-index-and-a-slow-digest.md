# A slow index, and a slow digest

**Status:** in use since `9f18f31` and `376d72a`. It amends [84](84-indexes-and-the-change-feed.md).

**Summary:** an index of 3 million documents took over five minutes to build, and now takes 12 s alone and about a minute on a VM with one core.
A return with an index and a feed now runs at full size. It is **worse than one without:** 27.8 s against 19.5, and writes wait far longer.
A digest that once took over ten minutes now takes about 10 s of processor time, but we did not find all of the cause.

## Building an index

A profile at a tenth of the size gave 25 µs of work for each document, and 100 µs of time in all.

| Cause | Share | Change |
|---|---|---|
| Each step was followed by a rest three times as long, even on an idle node | three quarters of the time | Only the upkeep of changed keys earns a rest. A build comes to an end, and queries must scan until it does |
| Each document was read by itself, so its neighbours' long values were unpacked again for each | 41% of the work | One reader goes through them in order, and leaves on disk the long values of fields that the index does not use |
| The overlay was searched for each key, though the walk had just passed it | much of a build on a loaded node | The walk hands its entries to the reader |

`BenchmarkTables` with 3 million documents, on three cores of a shared machine, one run: the index was built in 11.6 s, and a feed's first reading took 38 s. A query for 200 documents took 5.6 ms at the median, and 8.8 ms at the 99th percentile.

## Keeping it up to date

In a swarm, LevelDB's merges took more of the core than our own steps for the index and the feed. So we timed LevelDB alone: it was given 3 million rows and entries, and then changes to a tenth of the keys, each a lookup and three writes.
These are single runs, three at a time, on a busy machine. They are not all from the same minute, and the first three made 490,000 changes where the rest made 196,000.

| Options | Load, s | A change, µs |
|---|--:|--:|
| as before | 35 | 147 |
| no merges for the sake of lookups | 36 | 113 |
| and a Bloom filter | 41 | 134 |
| no such merges, and a first level of 10 MiB instead of 100 | 20 | 64 |
| **and no pool of buffers** | 20 | **29** |
| and a Bloom filter | 22 | 39 |

The filter made it worse, which led to the real fault. goleveldb's cache charges a block by the size of its buffer, and its pool lends large buffers for small blocks.
So a few blocks filled the cache, and most lookups read and decompressed a table's whole index again.

## A return with an index and a feed

`bench rejoin --scale 1 --cpus 1,2,3,4,5,6 --seed 509`, with and without `--apps`. Six nodes ran on one eight-core VM with injected delay and loss, each held to one core. Each column is one run, and every audit passed.

| | Without (`5ffc2da`) | With (`9f18f31`) | With (`5ffc2da`, and the changes of `376d72a`) |
|---|--:|--:|--:|
| building the index, and first reading the feed, s | | 86 | 64 |
| converged, s | 19.5 | 28.1 | 27.8 |
| a read, p99.9, ms | 25 | 55 | 48 |
| a write, p99.9, ms | 256 | 910 | 2,877 |
| write to visible, p99, s | 0.4 | 1.4 | 4.5 |
| a compaction under load, s | 14 | 44 | 45 |
| peak memory, MiB | 722 | 799 | 735 |

**The aim was "no worse", and it is missed.** The cheaper LevelDB did not shorten the return, and the longest waits grew; we do not know why they did.
With the applications every core is full. In 13 s on a node that stayed, the feed took 3.0 s, LevelDB's merges 2.2 s and the index 1.1 s. The merges do not run at background priority, as goleveldb starts its own goroutines.
This swarm is harsher on the feed than a real one. Each node stands for a hundred depots, so its feed covers 500,000 documents and 5,000 writes a second, where a depot's would cover 5,000 and 50.

## The digest

It resolves each changed document twice, as the epoch has it and as it is now, and did both in fresh memory. On an hour of `scatter` at a thirtieth of the keys, reusing that memory took it from 1.42 s to 0.89 s (one run each).
That alone cannot explain ten minutes. A digest is a background job, and in that run it shared a full core with a node that was collapsing under an overlay of over 1 GB. We did not reproduce that.

Since then a returning depot [sends far fewer entries](113-one-change-withdraws-a-backlog.md). In a later run of `scatter` on 30 full-size nodes, after a split of one hour, the digests of two nodes took 11 s and 9 s of processor time.
The whole audit took 77 s.
