# A node beside its peers

**Status:** in use. The sink meets its target. Queries, export, the feed and imports are faster, and **still miss theirs**.

**Summary:** five features were 5 to 39 times as slow as SQLite or PostgreSQL, and are now 4 to 7 times. `tideline-lab bench node` keeps the measurement, and [one page](../docs/speed.md) has the figures.

## Before and after

300,000 documents, old (`e5d8ad3b`) and new alternately on an idle machine. All three runs are given, in seconds.

| | Old | New | Times the peer | Target |
|---|---|---|--:|--:|
| A query with no index | 3.84, 4.02, 3.74 | 0.59, 0.59, 0.53 | 3.8 | 3 |
| `export` | 15.3, 14.7, 14.3 | 4.25, 4.60, 4.16 | 5.9 | 3 |
| The feed's first pass | 16.4, 18.3, 16.1 | 4.99, 5.36, 5.27 | 6.9 | 3 |
| `init --import` | 17.9, 17.1, 16.9 | 12.2, 13.0, 11.5 | 3.9 | 2.5 |
| The SQLite sink | not run; 177 earlier, on a busy machine | 12.5, 11.8, 11.8 | 3.8 | 4 |
| `import` | not run; 61 likewise | 39.7, 37.1, 32.7 | 5.5 | 2.5 |

At 50,000 documents on a shared machine, in processor time, the sink went from 13.2, 12.9 and 12.7 s to 3.4, 2.9 and 3.2. `import` went from 9.2, 8.2 and 8.2 to 6.2, 6.1 and 6.5.

The targets were set when SQLite's export took 1.5 s on a busy machine. Here it takes 0.74, so by this measure the old export was 20 times as slow, and not 13.

## 10,000 documents

This is one run on a machine that was busy, so go by the ratios.

| | Tideline | Peer | Times as slow |
|---|---|---|--:|
| The first 20 of a sort | 3.3 ms | PostgreSQL 1.5 ms | 2.2 |
| Totals | 38 ms | PostgreSQL 57 ms | 0.7 |
| A query with no index | 27 ms | PostgreSQL 7.1 ms | 3.8 |
| … when every document has been edited since the epoch | 34 ms | PostgreSQL 5.8 ms | 5.9 |
| Building an index | 0.10 s | PostgreSQL 0.09 s | 1.2 |
| Counting a rule's violations | 0.05 s | | |
| The SQLite sink's first pass | 0.81 s | SQLite 0.34 s | 2.4 |
| `export` | 0.34 s | SQLite 0.16 s | 2.1 |
| The feed's first pass | 0.38 s | SQLite 0.16 s | 2.4 |
| `init --import` | 1.8 s | SQLite 0.34 s | 5.3 |
| `import` | 2.3 s | PostgreSQL 0.28 s | 8.3 |
| Reads a second, and their p99 | 6,400; 23 ms | PostgreSQL 12,800; 6.9 ms | 2.0; 3.4 |
| Durable patches a second | 2,800 | etcd 2,400 | 0.9 |
| Disk writes a day, from a minute at one write a second. The target of 1 GB is **missed** | 3.0 GB | etcd 2.9 GB | 1.0 |

With documents of 20 bytes, the sink took 8.3 s for 300,000 and 81 s for 3 million, on that machine. The benchmark does not make that run.

## What each change gained

These are from single profiles of 50,000 documents on a busy machine, in seconds of processor.

| Change | Before | After |
|---|--:|--:|
| The sink's `UPDATE` finds rows by key, and its lists use `?`: SQLite looks each `$1` up among all the others. With the faster JSON, the command in all | about 9 | 2.8 |
| It skips the `UPDATE` when no key has a row | 1.21 | 0.86 |
| A dated feed finds creations by a cursor, and not by two whole reads for each document | 1.8 | 0.5 |
| A feed's audit stops when the page is full. It used to list 25 ms of documents, and read most again | 0.99 | 0.54 |
| A scan resolves once, and does not copy long values | 0.57 | 0.45 |
| `export` copies documents as they came, and sizes its buffer | 0.82 | 0.51 |
| Batches are decoded by go-json-experiment | 0.83 | 0.32 |
| An edit's parser finds quotes by `IndexByte`, and sorts positions | 0.55 | 0.18 |

Fetching the next page while the last is used saves no processor time. It takes the sink from 15.7 s of work to 11.8 s of waiting.

The client must need only the standard library, so the commands give it the faster one as an option. `GOEXPERIMENT=jsonv2` would have needed a flag in every build, and keeps a second pass over the text for the sake of its errors.
We leave that pass out, and hand whatever fails to `encoding/json`.

## What stands in the way

| | Measured | What it would take |
|---|---|---|
| A query | 2.0 µs a document, against 0.52. A quarter is decoding all 13 fields of a record, and no other part is over a sixth | A decoder that skips the unwanted fields, and goes back if the document turns out not to be plain. That should give about 1.6 |
| Export and the feed | The node alone needs about 10 µs a document, and SQLite 2.5 to copy its text. A third of that is expanding long values. The command decodes a page before it can ask for the next, and the node idles meanwhile | A streamed export would give about 4 times. For 3, the node would have to skip the merge for documents that an epoch holds unchanged |
| `init --import` | Of 2.3 s: 0.45 compresses long values, 0.43 is the rest of the snapshot, 0.43 parses, 0.37 makes entries, 0.33 sorts on disk and 0.27 reads the file | No part is large. On more cores the stages could run side by side |
| `import` | Of the node's 4.8 s, parsing is now 0.7. Staging is 1.3, and the log and checkpoints 1.6. The command first checks the whole file, for 1.2 s | Each document is compressed for the log, the own-writes log and the overlay. That is the store's path for every write |
| Reads' p99 | 33 ms, when the mean wait is 1.6 | An earlier trial had 4 to 6 ms with one of Go's processors where the node has eight. Those keep a fold from holding up requests. Not worked on |
| Patches and batches | 5,280 a second, level with etcd. Four cores take 26,000 edits a second | An earlier profile had three quarters of a batch's work under the commit's lock. Not worked on here |
| Watchers; the disk | [Journal 782](782-how-long-a-watcher-rests.md); [journal 762](762-the-end-of-the-log.md) | |

## Doubts about the benchmark

etcd's p99 among 9,990 watchers was 6.6 to 9.4 s, where the target came from a figure of 0.31. We suspected our client, but it used half of its core while etcd's was full.
The earlier figure was not reproduced, and its watchers may have shared connections. So the row counts as a miss. Among 1,000, etcd is five times as quick as the node.
