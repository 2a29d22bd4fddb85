# A homecoming drops the beaten values of both sides

**Status:** in use. It finishes [212](212-a-fold-drops-beaten-values.md).

**Summary:** a homecoming's fold now drops the values that the backlogs have beaten, too. On `scatter` the difference from the parent falls from 60 MB to 43, and that from a returner's epoch from 103 to 75.
The manifest has a digest of what was dropped of each writer, so no spool goes on a depot's mere belief that it has found everything. Ordinary folds still drop nothing.

## The problems
1. All 600 nodes fetch the difference, so each MB of it is about 0.6 s. A stayer's beaten value costs more than its own bytes: it makes its document unsettled, which takes a new record where a cell would have done. That befell 57% of the documents.
2. The fold and the depot found the dropped values by two pieces of code, and any difference between them was a loss. Two had been found.

## Which of a stayer's values
A stayer never sees the bundles. When the new snapshot lacks its value, it cannot tell whether that was beaten, or overwritten by a returner that had seen it.

| Option | Verdict |
|---|---|
| Drop them all, and list whatever has gone | It would list every value from before the outage that a returner overwrote |
| Keep the loser's dot in the winner | Exact, but about 3.5 bytes each by estimate, which is half of the gain |
| Drop only what follows the first cut that the returners missed | No new message, but it gives up as much as an hour of three |
| Each returner gossips its clock | Exact, but 6 kB for each of 200, on every link |
| **Each returner gossips one number** | Chosen. It is the earliest point between two of the parent's past cuts that covers its clock. The leader takes the latest |

The number leaves out writers that did not advance in the parent's own cut, since fellow returners would otherwise always put it at the end. Nothing of theirs is dropped. Nor is anything of a depot that is out of touch, or keeps no list.
If a returner has seen changes past the parent's cut, only the bundles' values are dropped, as before.

## The digest
A custodian has one shard's values, and the depot knows no shards. So the digest is a sum, which the join adds up into the manifest, and the depot compares that with its own.
It must count the values as they were at the cut, since with writes running it has overwritten some by then. It lists only those that it has not.

If the digests differ the custodians list the depot's values. That costs a segment for each shard, so they hurry only if it says that it found too few.

The manifest also has the plan's id. A folder that skipped the epoch used to take its spool as committed, and could have listed as lapsed what another ballot's plan had not taken.

## Why not in every fold
We weighed it, and did not build it.

- A depot that skips epochs cannot tell beaten from overwritten at all. After every outage it would list all that it wrote in its last hour and others overwrote, and its digest would never match.
- Every ballot would wait for four disks to have a spool, where now only those with expiries do.
- Nothing could be deleted. Withdrawals must stay for format 8, for sets of counters, for long values and for a depot that was out of touch. Sifts save sending a backlog, which no later fold can.

## Results
The rig, on `scatter` at a fiftieth of full size (seed 11, one hour old, six minutes of tail), with the backlogs unsifted and sealed as bundles. Bytes repeat exactly, and are multiplied by 50.

| Dropped | Values, millions | From the parent | From a returner's epoch | Unsettled documents |
|---|--:|--:|--:|--:|
| the backlogs' | 45.5 | 60.4 MB | 103.2 MB | 57% |
| both sides' | 48.4 | 43.0 MB | 75.4 MB | 0.3% |

The rig takes the bound from the workload. It also saves the 2.9 million withdrawals that followed. The cost is that every stayer reads its old snapshot before it swaps, while it fetches the new one ([261](261-a-faster-fold.md)). Its dropped values were on every disk, so they become [spare copies](../docs/formats/superseded.md): about 70 MB for each depot by estimate, in spare bandwidth.

Dropping the values that equal their winner too would give 40.1 and 73.4 MB. We did not, since the promises say that equal values are no conflict, and they would be listed.

## What went wrong
- **The digest found a fault at once.** On 48 real nodes a third of the stayers found one or two values too few, of 10,000. The search that skips other writers' documents stopped at a cell's first entry, so it missed the second of two equal values.
  Nothing was lost, since custodians stood in. We first blamed withdrawals, and then cuts that the overlay could not part. Three smaller runs did not show it, and a fourth that printed both lists did. The simulator had not: it drops one stayer's value in 15 histories.
- A depot whose old snapshot had been destroyed could not write to its list, and so never adopted the epoch that would repair it. It now adopts, and says that it missed some.
- At first any restart made a depot say that. Every shard's custodian then added a segment, and the list was short until it had them all. It now notes which segments it waits for.

With a second compaction in every absence, 700 histories had 784 listings. Of those 688 matched, 86 found more than were dropped, and 10 fewer. We did not trace the 96; depots that skip the epoch or lose their disks are expected to differ.

## What is left
After a split, or a region's return with flapping links, most of 12 real nodes found about 1% more than was dropped. We take those to be values that another returner had seen and overwritten.
They are listed needlessly, and the digests then differ, so custodians add every such depot's values again after 30 minutes. That is safe, but takes a segment for each shard and depot.
