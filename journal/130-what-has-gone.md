# Keeping nothing that has gone

**Status:** in use from format 9. It changes [cells](71-cells.md) and [phrases](72-phrases-on-disk.md).

**Summary:** overwritten values, the text of deleted documents and the names of removed fields reached every new depot and backup, for ever. They now leave the snapshot with the epoch that drops them, and each disk within a day.
A difference's bytes are as they were. **We missed our aim of costing nothing:** a rebuild takes about a fifth more processor time. Some names of removed fields still stay.

## The problem
We overwrote a value, deleted 6,000 documents that shared a name and a licence number, deleted one that had an email address as a field's name, and compacted three times. `grep` found all three in a new backup and on a new depot.

| Where | Why |
|---|---|
| a record | A cell hides the record's value, and the record is hashed with that value in it |
| the manifest's phrases | They are pieces of documents, and the list only grew |
| the manifest's paths | The same |

On a disk there was more: garbage in packs until it was two fifths of one, the bases of patches, and deleted keys of indexes until LevelDB happened to merge them. The log and the overlay already drop what an epoch has folded.

## Values beneath cells
A new depot must be able to check the hash without the value, so the hash has to change when a value is hidden.

| Option | Outcome |
|---|---|
| Write the record again without that field | That is what cells were made to avoid: a rebuild took 5.8 s, and not 2.5. Not built |
| Keep every short field as a cell from the start | Every rebuild would copy and hash all of them, at 23 bytes each. Not built |
| A hash from which fields can be struck out | A hash for each field is larger than the field, and gives a short value away to whoever tries them all. Not built |
| Zero the value in place, and store the block again | Nothing moves, but a rebuild would write most records. Not built |
| **Zero it in what is hashed, and in the stored block only when that is next written** | Chosen. A block is read and hashed when one of its fields is first edited, and nothing more is written or sent |

## Paths
The manifest counts each path's uses, and a fold adjusts the counts for just the records that it writes or drops. A path with none leaves its position empty, for another.
A builder encodes old records with the newest list, which used to be safe because a path was listed at its first chance or never. So each path now has the epoch that listed it, and older records go on spelling it out.

## Phrases
| Option | Outcome |
|---|---|
| No phrases on disk | A join would fetch 1.8 GB again, and not 1.0 |
| Count each phrase's uses | Every new and deleted long value must be parsed, and stored parts may be parsed otherwise than they were counted. Not built |
| Keep those in a sample spread over all keys, and learn from that | A new kind of document would get no phrases until it was most of the data. Not built |
| Keep those in a sample of the newest documents | It is another sample each hour, so rare phrases would drop out by chance, again and again. Not built |
| **Keep those that are still in the sample that they were learnt from** | Chosen. The manifest needs only that epoch's number, since stamps find the values again |

A phrase may so go while other documents are stored with it. A disk therefore keeps a pack's own list until the pack is emptied, and codes those few phrases again in whatever it sends.

## The disk
Packs that hold anything dropped are emptied in turn, the oldest first, at a pace that gets through all in 20 hours. That needs no record of when a pack got its garbage. Folds do it, since they write an index anyway.
A job of its own does it on a node that has gone two hours without one. The indexes' database is merged whole, and opened again, as often.

## Results
`BenchmarkEpochs` on `freight`, one build in both formats, on a busy machine. Times are processor seconds, with the range of three alternating runs where there were three.

| | 600 writers, an eighth of the keys | 600 writers, half of the keys (one run) | 30 writers, a day old |
|---|---|---|---|
| a difference, MB: format 8, and 9 | 4.732, 4.733 | 18.91, 18.91 | 2.04, 2.06 |
| rebuild, format 8 | 0.36 (0.35 to 0.39) | 1.02 | 0.19 (0.15 to 0.22) |
| … format 9 | 0.44 (0.41 to 0.45) | 1.35 | 0.22 (0.16 to 0.23) |
| it writes, MB | 29.5, 29.5 | 117, 117 | 17.3, 17.3 |
| fold, format 8 | 0.55 (0.48 to 0.61) | 1.84 | 0.24 (0.18 to 0.30) |
| … format 9 | 0.73 (0.66 to 0.76) | 1.84 | 0.28 (0.25 to 0.33) |
| it writes, MB, with an hour's purging | 58.1, 57.2 | 179, 203 | 41.1, 39.9 |
| a whole snapshot, MB | 125.0, 124.6 | 505, 503 | 53.7, 52.8 |
| the disk, MB | 175, 174 | 730, 721 | 86, 79 |

`lab/rig` counts statements, which are steadier. A rebuild has 14% more on `freight` and 3% more on `scatter`; a fold has 22% and 14% more, at a size where checking the phrases, a fixed cost, weighs heavily.
A rebuild is under a third of a returning node's processor time there, so a return costs about 5% more.

By a profile, blanking costs a rebuild about equally in finding the values and in reading and hashing blocks that it used to share unread. Our first walk over a record took 27% more statements; a short cut for the commonest entry made that 18%, and using the same reader to make patches 14%.
We did not time the three changes apart. Purging shows only in the larger run, since a small disk was tidied at every fold already.

## Wrong guesses
- We expected a day-old swarm to pay nothing, as its fields have all been edited before. But one new cell, or one block that is stored unblanked, has the whole block walked.
- We took the snapshot's layout to be the only culprit. A test of random edits then found names in the merge's own entries: see below.
- Two of our tests passed with the code that they were for taken out. None had a live document stored with a phrase that goes, or a path that is listed after a record has spelt it out.

## What is left
- **The name of a removed field stays while its document lives, if it was a counter or was claimed,** and until the deadline if the document has one. A write that arrives late is judged by those entries. They would have to name the field by a hash, which is a change to the merge.
- An overwritten short value's length stays until its record is next written.
- If all of a sample's documents are deleted, its phrases go, though others had them. New documents are then sent with Zstandard until an epoch creates a mebibyte of them. A returning depot then needs one more round trip, for the whole manifest.
- The day is one of running time, and a restart forgets up to two hours of arrears.
