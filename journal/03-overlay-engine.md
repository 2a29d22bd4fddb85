# An overlay engine of our own

**Status:** in use, as `internal/storage/overlay`. The comparison with Pebble is in commit `f74142b`.

**Summary:** the *overlay* holds the changes that a node has beyond its snapshot. We meant to keep it in Pebble, a well-known key-value store, and wrote a small log-structured tree of our own instead.
Ours knows which changes each of its layers holds. So it can give an exact cut for a compaction, and a swap to a new epoch takes 0.2 ms where Pebble took 1.4 s or more.

2027-01-04. All figures are from one core of a shared, busy machine (load 20 to 70 on 32 cores), one run each. Trust the ratios more than the digits.

## The problem
The overlay takes every change of the swarm, 30,000 a second, for a few percent of a core, in bounded memory. After some prototypes, which were not kept,
we meant to use Pebble behind a table that combines writes. Working out what the rest of the system asks of it gave three needs that a
key-value store does not have:

1. **An exact cut.** Every node must fold the very same changes, while newer ones are already overwriting them. With Pebble that means
   keeping checkpoints and rolling one forward from the log.
2. **A swap that does not grow with the backlog.** With Pebble the survivors are copied to a new store, and then the writes that
   arrived meanwhile.
3. **Knowing what was lost** after damage, as a clock, so that ordinary catch-up repairs it.

All three fall out if each layer of a log-structured tree records which changes of which writers it holds.

```
memtable (in memory)    A: 901 to 950    B: 411 to 430      newest
table 2                 A: 601 to 900    B: 301 to 410
table 1                 A: 501 to 600    B: 201 to 300
the snapshot            A: up to 500     B: up to 200       oldest
```

## Ours against Pebble
Commit `f74142b` has the comparison, in `internal/overlay/versus`: 600 writers, 18.5 million changes, Pebble 2.1.7 with its log off, 64 MB
memtables and a 192 MB cache. It favours Pebble, which joins no marks, takes no cuts, and reads with its combining map emptied.

| | Ours | Pebble, direct | Pebble behind a map |
|---|---|---|---|
| `freight`: CPU a change, with flushes and merges | **1.24 µs** | 5.63 µs | 3.19 µs |
| peak resident memory | 366 MB | **178 MB** | 502 MB |
| reading a document | 58 µs | **55 µs** | 114 µs |
| all write one document: CPU a change | 0.89 µs | 4.37 µs | **0.46 µs** |
| peak resident memory | 357 MB | 155 MB | **32 MB** |
| reading it (2,400 entries) | **1.8 ms** | 111 ms | 5.7 ms |
| `freight`: before the swap can happen | **0.2 ms** | 1.4 s | 2.1 s |
| afterwards, in the background | 0.27 s | | |

The prototypes had put the combined Pebble at 1.3 µs; this plain Go map did not match that, so a tuned one might draw level on
CPU. The cuts and the swap decide it. We pay with about 2,400 lines to maintain, and with memory: raw rows are what make a cut exact,
so a hot key takes as much room as any other.

## What was slow: waiting for memory
The first version (`443f905`) found keys by hash and also put each new one in a B-tree. We guessed 100 ns for the lookup and 200 for the
tree; the profile said about 420 and 370 a change, nearly all in cache misses. `0cbf71f` made three changes, measured together:

- new keys are sorted 512 at a time, while still in the cache, and the lists merged as they pile up;
- Apply touches the buckets, chains and keys of 32 rows in three passes, so that their misses overlap;
- a flush walks 256 chains side by side, for the same reason.

| ns a change, run side by side | Apply | Flush | Merge | All |
|---|---|---|---|---|
| B-tree | 1,047 | 667 | 148 | 1,862 |
| sorted lists, overlapped misses | 475 | 427 | 152 | **1,054** |

Sorting only when someone scans would be cheaper still. We did not try it: the first scan would sort 200,000 keys while a client waits.

## At full size
`BenchmarkIngest` and `BenchmarkRead`, with `-cpu 1`. Reads are after ten minutes of changes.

| | `freight` | `scatter` |
|---|---|---|
| changes | 108 M, an hour | 54 M, half an hour |
| time a change | 1.27 µs | 2.82 µs |
| live heap at the end | 127 MB | 170 MB |
| disk | 113 MB in 4 tables | 978 MB in 3 tables |
| `Get`, of keys as they are written | 31 µs | 726 µs |
| `Runs` of all writers, until the 64 MB budget | 0.82 s | 5.1 s |
| `Runs` of one writer's whole backlog | 0.46 s | 2.8 s |
| `Runs` of everyone's last second | 36 ms | 67 ms |
| `Upto`, a whole scan | 0.58 s | 2.7 s |

`scatter` is the weak spot, as expected: a popular document has an entry from every writer for every field. And one writer's backlog
costs a scan of every table that it has written to, so callers should ask for many writers at once.

There are no Bloom filters. An absent key costs 20 µs on `freight`, and the keys that are written are in every table anyway.

## The log
A checksum cannot say whether a bad record had been acknowledged. So each frame says how far the file had been synced, and a 23-byte mark
follows each sync; see [the format](../docs/formats/log.md) and its limit. Appending runs at 520 MB/s, against the 3 that we need.

## Do the tests bite?
We planted ten bugs, one at a time. Eight were caught at once. Two were not: leaving out the folder's sync between a table and the list
that names it (it shows in few of the ways that a crash can fall), and storing rows that were already held (joining hides it).
Each now has a test.
