# A difference without tombstones

**Status:** in use. [Entry 71](71-cells.md) changed how a difference is coded, but not how it is found.

**Summary:** a returning depot must fetch only what changed since its epoch, however old that is, yet a snapshot keeps no record of what was removed (no *tombstones*).
So each fold stamps its epoch's number on whatever it changes, and on the survivor next to whatever it removes. A difference is everything with a newer stamp than the asker's epoch.

2027-01-04

## The problem
A returning depot must fetch only what changed, from an epoch of any age, and end up with the very bytes that the hash names. The source has only the newest
snapshot, which has forgotten what was removed. Three hours of `freight` delete some 32,000 documents, which touches every range, so comparing ranges' hashes
alone would send everything.

## Options
We built only the last. The others fell to reasoning.

| Option | Why not |
|---|---|
| Keep old snapshots and compare | gigabytes for each, and a limit on age |
| Send entries beyond the asker's cut, and keep each fold's list of removals for some days | a fold also rewrites entries without a new change (it drops marks and pools tallies); and older askers need a second mechanism, which would hardly ever run |
| Compare fingerprints of keys | bytes in proportion to the data set, or several round trips at 1,260 ms each |
| **Stamp the survivors** | |

## Stamps
The fold writes its epoch's number on what it changes, and on **the survivor next to what it removes**: on the document that loses a field, and on the key after
a key that goes. So a removal leaves no record of its own, and nothing ever has to expire. The stamps are hashed with the rest, so every source has the same ones.

```
epoch 7      crane/1 (stamp 3)    crane/2 (stamp 5)    crane/3 (stamp 2)    crane/4 (stamp 6)
epoch 8      crane/1 (stamp 3)    deleted              crane/3 (stamp 8)    crane/4 (stamp 6)
```

A depot on epoch 7 is sent `crane/3`, because its stamp is newer than 7, and so learns that nothing lies between it and `crane/1` any more.

A stamp no later than the asker's epoch proves that the asker has the same thing, and that lets a difference leave out names too. If a key's stamp is old, the
asker has that key, with nothing between it and its predecessor: so documents are counted off, not named. If a document's list of fields is old, a bit for each
says which changed. Keys, positions and masks together came to about 4% of a difference.

We had expected stamps to be inherited from key to key, with one more for the end of the snapshot. Neither is needed. Whoever follows a removed key gets the
current number, which is the greatest; a new key gets it too; and the asker drops whatever lies past the last range. `TestBuildFromEveryAncestor` rebuilds every
epoch of random histories from every earlier one, and allows no range to be fetched whole.

## Bytes
`BenchmarkEpochs` at 30 depots, three hours of `freight`, with writes at random intervals. In kB:

| Column | Varints (4f43416) | As built (40075dd) |
|---|---|---|
| sequence numbers and times | 1,157 | 762 |
| which documents and fields; stamps, kinds, writers, tags | 240 | 240 |

Sequence numbers and times were nearly half of the first version's 2,531 kB, and Zstandard did not shrink the sequence numbers at all. But a writer's times rise with its
sequence numbers, so both ends now guess a time from that writer's neighbouring changes; and what remains is packed in bits, with only its width compressed.
Each busy field's values also got a column of their own.

The difference is now 2,210 kB against a compressed net change of 1,299 kB: **1.70 times, where the bar is 1.5.** (The documents' text changed between the two versions,
so their totals do not compare.) At full size it is 47.2 MB against 26.0 MB, or 1.82 times.
The net change counts one writer and one position for each changed field, and codes a value as a small number. We send a sequence number and a time, JSON text, and
for a counter every writer's own tally, since a later delete must be able to tell them apart. What remains is mostly noise; closing the gap would take a change
to what a snapshot keeps, not to its coding.

On `scatter` (12 depots) it is 3.0 times, with every depot's tallies on the busy documents. With large values it is 1.3 times.

## Bytes, again
That conclusion was wrong: coding alone closed the gap (f398ef8, 176bbc7). Weighing each column at full size, in MB:

| | Before | After | What changed |
|---|---|---|---|
| new documents' values | 15.1 | 14.1 | one level more of Zstandard; the next gained 1.4% more |
| sequence numbers and times | 17.1 | 17.9, with all packed bits | guessed from the same epoch's neighbours; a rare writer borrows the busiest one's pace |
| edited values | 6.0 | 1.0, and their bits | a shape (`"B…"`, a word) and a number, instead of text |
| writers | 3.0 | 1.0, and their bits | one symbol for the busiest; others as gaps |
| tallies | 2.8 | 2.3 | first byte apart from the rest |
| keys, masks, counts, kinds, stamps, tags | 3.2 | 1.9 | a set of columns for each busy field; FSE, since Zstandard found only chance repeats |
| **all** | **47.2** | **38.3** | **1.82 to 1.48 times the net change** |

The rows after are from f398ef8, but for the first. The margin is thin, and the benchmark's writes come at random intervals with hours that match its epochs: a real swarm's ratio may differ.
The harder squeeze on new documents costs a source about a quarter of a second for a megabyte, which takes twice that on a `leo` uplink, for every asker.

`scatter` went from 3.0 to 2.6 times, and **still misses**. Its deltas carry about 400,000 tallies at 12 depots, each with a writer, a number and a time, where the net change counts one sum
for each counter. That does take a change to what a snapshot keeps, such as pooling tallies an epoch sooner.

We did not build an adaptive arithmetic coder: it would make perhaps 25 decisions for each of six million entries, at both ends, and a rejoin is short of processor as well as of bytes.

## Tests
We planted 16 bugs, one at a time: dropped stamps, skipped fsyncs, and so on. The first tests missed six, and one of those was **skipping the range's hash check**:
the test of altered differences accepted a range if its parts matched their own hashes. All 16 are caught now.
