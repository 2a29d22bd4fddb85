# Edited fields as cells

**Status:** built (`2445b14`). It replaces the coding of differences in [29](29-a-cheaper-rebuild.md), and adds a part to the blocks of [4](04-snapshot-layout.md).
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
RESULTS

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
- **An overwritten short value can stay on disk,** in the record beneath its cell, until that record is next written. See [security](../docs/security.md#what-stays-on-disk).
