# What a remote change costs

2027-01-10

**Status:** in use. The targets of 3 µs a change, 40% of a core under `scatter` and 20% under `freight` are **not met**. That of 60,000 changes a second is, early in an epoch.

**Summary:** a store spent 7.5 µs on a remote change of `scatter`, and now spends 4.6 to 5.2. Under `freight` it was 4.4 to 4.7, and is 3.3 to 3.5. A whole node went from 65% of a core to 46%, and from 35% to 25%. Some of that is a mended benchmark.

All figures are from `tideline-lab bench busy`, on a 32-core AMD EPYC virtual machine whose other cores were full. They are processor time.

## A store by itself

`scatter` at minute 5 and `freight` at minute 2, with `--seed 7001 --warm 10 --seconds 20`. The answers' hashes were equal. No merge falls in those seconds: [merges](700-rewriting-the-overlay.md) add about 1 µs under `scatter`.

| µs for a change, in one pair of runs | `scatter`: `e5d8ad3b` | Now | `freight`: `e5d8ad3b` | Now | By |
|---|--:|--:|--:|--:|---|
| decode | 2.0 | 1.1 | 1.2 | 0.8 | [the new coder](701-coding-by-whole-symbols.md) |
| encode | 2.6 | 1.3 | 1.5 | 0.9 | likewise |
| apply | 2.0 | 1.6 | 1.3 | 1.0 | the three changes below, which were not timed apart |
| flush | 0.9 | 0.7 | 0.6 | 0.7 | nothing: that is noise |
| **all** | 7.5 | **4.6** | 4.7 | **3.3** | |
| statements that CI counts | 7,000 | 3,500 | | | its limit is now 5,400 |

- **An ordinary span says so.** Its rows were parsed three times, and searched seven more, for deletes, transactions and the swarm's own keys. The decoder has seen every key and kind, and now sets `Span.Ordinary`. Those passes had 0.7 µs in a whole node's profile.
- **The log's record and the relay's batch reuse their memory.** They were a fifth of the 1 kB that a change allocated.
- **A memtable joins a crowded key's rows half as often.**

## A whole node

The same folders, three runs each, in turn. The new program also has that day's work on busy documents. Each run includes 2 to 4 points for the start's check of the snapshot's second copy.

| % of a core | `e5d8ad3b` | Now, with the neighbours as they were | Now | Target |
|---|--:|--:|--:|--:|
| `scatter`, minute 5 | 66.9, 65.1, 62.6 | 52.2, 52.6, 49.2 | **45.0, 46.0, 46.3** | 40 |
| `freight`, minute 2 | 35.6, 34.9, 35.9 | not run | **25.8, 23.2, 26.1** | 20 |

**The benchmark was wrong.** Its neighbours took each change as one that is handed in, and so reported their clocks at every tick, where a depot does about once a second. Reading those took 3 to 4.5 points in profiles, and takes under 0.1 on 600 real nodes.
So only the first two columns compare. Minute 60 was not measured again.

## The highest rate

One run each, at minute 2, with `--seed 7003 --warm 20 --seconds 30`. The node's own requests grow with the rate. None failed.

| Changes a second | Core, % | Passed on late by, s | The slowest 1% of reads; writes, ms |
|---|--:|--:|--:|
| `scatter`, 60,000 | 70 | 0.2 | 68; 88 |
| `scatter`, 90,000 | 98 | **8.9** | 82; 229 |
| `freight`, 90,000 | 59 | 0.1 | 84; 98 |
| `freight`, 150,000 | 85 | 0.3 | 191; 191 |

**Clients' waits give way first:** all four pass the bound of 50 ms, though the full machine has a part in that. Then live changes fall behind, while clients are still answered. None of these runs had a fold, and the links were not shaped.

## What stands in the way

| Points of a core, in one profile each | `scatter` | `freight` |
|---|--:|--:|
| decoding and encoding | 7.2 | 5.2 |
| applying, with the log | 5.5 | 3.4 |
| flushing | 2.7 | 1.7 |
| the relay's tail | 2.6 | 1.4 |
| clients | 7.9 | 4.3 |
| the rest of each tick | | 3.8 |
| the collector's own threads | 0.3 | |

Every part's profile is flat, and much of it is waiting for memory: a change touches a shelf, a note, the memtable's index and its chain, each at random. 3 µs under `scatter` needs a step to go altogether. These are the ones that could:

- **Encoding,** 1.3 µs, [if bytes were passed on as they came](701-coding-by-whole-symbols.md#options-that-lost).
- **Compressing the tail,** 0.4 µs. Without it the tail would reach back about 10 s and not 17, so it would need 20 MB more.
- **The rest of a tick** is no cost of a change, but is most of what `freight` misses by. Fifty times a second the node surveys every writer, sums its disk and encodes its own introduction.
