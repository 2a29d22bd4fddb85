# Folding from encoded entries

2027-01-10

**Status:** in use. It changes no byte of an epoch. Its target is **not met**.

**Summary:** an hour's fold of `scatter` takes 22 s of processor, where it took 26 to 32. The target is 10. The search for contested keys after it takes under 1 s, where it took 9 to 12.
Only to unpack and read the hour's entries takes about 9 s, so a fold of these tables cannot reach the target.

## The problem

On 600 nodes the fold is what holds a compaction ([entry 653](653-600-nodes-again.md)). It decoded every entry of every table, looked each up in the cut, joined the layers, and only then dropped nearly all of them.
After the swap, the search for contested keys read those same tables again, though the cut covered them.

## What changed

- **A table that lies wholly in the cut hands over its lists still encoded** (`overlay/encoded.go`). It reads 128 KiB at a time, and copies no block.
- **The short cut gathers a field from all layers in one pass** (`crdt/fold_field.go`), in place of its own join. A Removal's names are noted and forgotten, and only the values that stay become entries. A document that is not plain is decoded and folded the long way.
- **A reader for the entries of one field** compares the incarnation and the path as bytes, and decodes varints without branches.
- **Unedited fields are carried over in runs,** and so are passed when the cells are worked out.
- **Every read leaves out the tables that the cut covers,** and does not look at the cut for one that it does not touch. That is all that the search needed. It should also spare the first loads after a swap the old epoch's tables, which we did not time.

## Figures

`bench busy --seed 6401 --measure fold`, on a 32-core AMD EPYC virtual machine at a load of 90 to 270. The two programs ran side by side on one folder, in three pairs. Every run gave the same hash.

| Seconds of processor | `e5d8ad3b` | Now | Target |
|---|---|---|--:|
| `scatter`, minute 60: the fold | 28.9, 31.8, 26.4 | **21.9, 22.2, 22.5** | 10 |
| … the search after it | 10.8, 11.4, 9.1 | **0.8, 0.7, 0.7** | |
| `scatter` at a tenth of the rate and the documents, with a lag of 20 s | 3.7, 3.9, 4.1 | 2.7, 2.6, 2.6 | |
| `freight` at a fifth, minute 30 | 0.8, 0.6, 0.6 | 0.6, 0.5, 0.6 | |

So we claim nothing for `freight`. The rebuilding of ranges is unchanged. A run under the profiler took 25.6 s.

The machine was too noisy to time each change by itself. At a tenth, in single runs, the first two with the last gave 3.0 s for 4.6. The runs of unedited fields gave nothing that we could measure, and the field's reader 2.8 for 3.2.

## What stands in the way

| Of the 25.6 s under the profiler | |
|---|--:|
| Reading and unpacking 2.1 GB of tables | 3.9 |
| Reading their entries, and noting each | 6.2 |
| Finding each field's live values and sums, and the digest | 2.9 |
| Decoding the old records, and finding their edits | 3.9 |
| Blanking, hashing, compressing and writing blocks | 2.7 |
| Deleted documents, which go the long way | 1.0 |
| The rest | 5.0 |

- **Every name must be read.** A value is dropped only once something is found to name it, and a name beyond the cut must be kept.
- **Kept runs gain little.** With 400 writers' changes as runs, at a tenth and minute 20, half of a fold of 3.3 s is their own decoder. A homecoming's slices come decoded too.

## Options that were not built

| | |
|---|---|
| Each merge keeps a summary of its table, which the fold joins | A later value takes away the names of the one that it overwrites, so a summary is not exact. And it moves the work to merges, which read each entry several times |
| Decode only the edited fields of a record | We guess 3 s. But which are edited is known only as the lists are read, and whether the short cut applies depends on their neighbours |
| Tables that number their writers and paths | A writer takes 8 bytes in each entry and each name. We guess that this would halve the first two rows. It needs a new version of tables, and is the next thing to try |
| Find contested keys during the fold | Needless, once covered tables are left out |

Under 10 s for each node, only [fetching](710-a-slow-fold-fetches.md) remains.

## Checks

Every history in `crdt`'s tests that is folded both ways now also deals its changes out among layers, with stale values and split Removals, and requires the same result. The overlay's model checks the lists. A fuzzer holds the field's reader to `ReadEntry`.

## Wrong guesses

- That not building entries would take away most of the overlay's share. It was the reading of varints and the looking up of writers, which remain.
- That a tenth of the size would show the gain. It showed a third, and the full size a quarter.
