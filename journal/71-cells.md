# Edited fields as cells

**Status:** in use (`2445b14`). It replaces the coding of differences in [29](29-a-cheaper-rebuild.md), and adds a part to the blocks of [4](04-snapshot-layout.md).

**Summary:** a rebuild spent most of its time decoding and encoding fields that had not changed. A short edited field is now kept apart from its
document's record, as a *cell*, and can be replaced without touching anything else.

## The problem
A snapshot kept each document as one record. Three hours of `freight` edit four short fields in 900,000 documents. To apply that, a returning depot decoded
all thirteen entries of each of them, changed four, and encoded thirteen again. Since nearly every block had such a document, it also hashed and wrote
all 460 MB of records. A fold did the same. That took 4 s and 5 to 7 s of a fast core, and two days of tuning had left the profile flat.

## The options
| Option | Figures | Outcome |
|---|---|---|
| Copy a document's unchanged fields as bytes | built earlier (`02c98f1`) and taken out (`32c0f22`) | Every record is still hashed and written. |
| A layer for each hour, read in place | prototype: attaching takes 0.1 s, but `scatter` sends 86 MB instead of 47 | A steady working set is paid for again every hour. |
| Cells in bit-packed columns, hashed as stored | prototype: rebuild 0.9 s, about 70 ns for each cell ever edited | It had eight paths, 32-bit values and no writers. Real cells have a writer, a number, a time and any text, and every one would be unpacked and packed again in each rebuild. Not built for real. |
| **Cells as rows of bytes on disk, and columns only on the wire** | below | Chosen. An unchanged cell is copied without being decoded, so the cost follows what changed. |

The prototypes' figures are single runs at full size on one core, made before this work and without the real merge.
The plan was to store the columns. We left it because of its price for each *old* cell, which grows with a swarm's age, and did not measure the two against each other.
What rows cost is room: a cell takes about 23 bytes on disk, and 5 on the wire.

## How it works
A block gains a part that holds its documents' cells. A cell names a path, and replaces the record's field of that path. A fold writes a changed field as a cell
if it is short, and nothing else about the document has changed. Anything else, such as a removal or a long value, writes the record again, and the record then takes
in all of the document's cells. So there is one fast path and one general path, and neither knows what the merge's kinds of entry mean.

A difference is two lists: the records that are newer than the receiver's epoch, and the cells that are. That is enough because a cell is always newer than its record.
If the record is old, no cell has gone; if it is new, so are all of the cells.

A block in which only cells change shares its records unread. The coder of records lost its tables for predicting fields, which only cells need now.

## Results
Processor seconds on one core of an otherwise idle machine, from `BenchmarkEpochs` with all 600 writers. Each is the median of three runs, alternating old and new, with the range.
Each workload kept a share of the keys, and **the figures are scaled up by that share,** which overstates fixed costs. "Before" is `afc515a`. "After" has cells, and also the
[new merge](65-the-merge.md), whose single sum for a counter accounts for much of `scatter`'s gain. The overlay's own scan is not counted in a fold.

| | `freight`, young (a quarter) | `freight`, a day old (a twelfth) | `scatter` (a thirtieth) |
|---|---|---|---|
| rebuild after three hours, before | 5.8 (4.9 to 5.9) | 5.4 (5.4 to 7.0) | 17 (15 to 19) |
| … after | **2.5** (2.4 to 2.6) | **3.1** (2.7 to 3.7) | **5.0** (4.8 to 5.7) |
| fold an hour, before | 6.9 (6.7 to 7.6) | 8.2 (7.8 to 9.7) | 60 (59 to 67) |
| … after | 4.6 (4.5 to 5.3) | 6.5 (5.1 to 6.6) | 38 (35 to 38) |
| serve the differences, before and after | 4.0, 2.9 | 4.0, 2.4 | 17, 6.1 |
| differences, MB, before and after | 31.1, 25.2 | 35.5, 25.6 | 239, 77 |
| a whole snapshot, MB, before and after | 1,803, 1,044 | 2,054, 1,120 | 1,803, 1,063 |

The aim was 2 s for a rebuild and for a fold. **Both are missed,** the fold by far.

On one-core VMs, whose memory is slow, a day-old rebuild still took 6.5 s (one profile, with the old merge's larger counters). A third of that was the kernel copying
files, and the old code took 6.7 s in the 20 s that were profiled. So there the gain may be small: what counts is the bytes read, hashed and written, and those fell less than the decoding did.
Half of all blocks still have their records written again, because a document was created or deleted in them. Blocks of 16 documents instead of 32 did not help
(rebuild 0.27 against 0.26 s, fold 0.46 against 0.36 s, at a tenth of the keys, side by side).

### A short cut in the merge
Folding one document weighed its entries three times: to fold them, and to digest the document before and after. That was half of a fold on `freight`.
We first made the general code cheaper, by not searching for tombstones in a document that has none. Then we added `crdt.Folder`, which folds a document in one pass
if its changes only overwrite values and raise counters, and gives up on anything else. A test holds it to the same result as the general code on 100,000 made-up documents and
on every history that the merge's tests play. We broke ten of its conditions in turn, and the test failed each time. We did not record what the short cut saved by itself.

## Wrong guesses
- **A cell was first a whole field.** A counter's field is its starting value and its totals, so every difference sent the starting value again, with its writer and time.
  At a fifth of full size the difference grew from 6.2 MB to 8.1. A cell may now keep the first entries of the record's field, which brought it to 6.7,
  and the new merge's single sum brought it to 5.3.
- **We expected the fold to gain as much as the rebuild.** It must still read every record, and ask the merge about every changed document.
  What is left of it is flat: the merge is about two fifths, and no other step is over a tenth.

## What is left
- **Differences are near what their content allows.** Of 26.7 MB on `freight`, new documents are 9.7, the writers, numbers and times of values 7.4,
  counters' times 2.6 and the values themselves 5.9. (That is a thirtieth of the keys, scaled up, and these share one column of bits, which we divided by estimate.) Sending a counter's sum against its count (`4bb3c6d`) halved its 2.2 MB, by the columns' sizes.
  On `scatter` writers, numbers and times are 51 of 79 MB. Only a merge that forgets who wrote a value could drop those.
- **A fold of `scatter` is bound by its input,** not by the snapshot: the overlay holds each writer's last value of each field, 16 million entries after ten minutes.
- **An overwritten short value can stay on disk,** in the record beneath its cell, until that record is next written. [Entry 130](130-what-has-gone.md) ended that.
