# 620. Completing a put that raced a delete

**Status:** built. [Some cases are left](bugs/put-that-races-a-delete-is-not-always-completed.md).

A put writes only the fields that it changes. If it raced a delete, its quarantine entry had only those, and the delete took the rest. Its own node now writes the rest into the deleted incarnation, where they join the entry and can never show. A put needs a mark for that, which it writes from format 11 on.

## The problem

A ship uploaded a file again under the same key, after the shore had deleted it. The put got 200, its entry was `{}`, and a retry made an empty document. No read or list had the bytes.
The values that a put leaves alone must go on racing nothing: to write them again would undo removals that it had not seen.

## The options

Only the last was built. The others were ruled out by reading the merge.

| Option | Why not |
|---|---|
| The put writes them again, with their old timestamps | A concurrent removal names the original and not the copy, so the field comes back |
| The put carries them in an entry that is inert until a delete | Every put would send its whole document, and a fold would have to keep that |
| A new format keeps what a delete took, in case a put turns up | A depot may be away for any time, so no deleted value could ever be erased |
| The writer keeps a copy of each put on its disk | It doubles what a put writes. And the copy is needed for good, since it may be the deleter that is away |
| The writer restates them before it adopts the epoch | The document still stands there, so they would race. Puts between that search and the swap would be missed, and the search would delay every return |
| **The writer restates them once it shows the delete** | A restart just after a swap loses them, unless [they were saved](771-saving-a-put-before-the-swap.md) |

## How it works

1. A plain put that leaves any field alone also leaves a Touch, as a put that changes nothing always did.
2. When a delete arrives, the node looks at that key. After a swap it looks at the changed and unsettled documents, and keeps its old view open meanwhile. A node that has never made such a put, and has never restarted, does neither.
3. If its Touch lies in an incarnation that has ended for good, it takes the document as it would show without the delete, and writes the values that nothing lists yet. They keep their timestamps, so a retry by filter puts no old value over a later one.
4. That change waits for the delete, unless an epoch holds it. So no replica ever shows it.

A counter is restated as one number, without the increments that are listed by themselves. A conditional delete may fall, so the node waits for the epoch that makes it final.

## What it cost

| Among 600 writers of one document | Before | After |
|---|--:|--:|
| Entries, if all of them put | 603 | 1,203 |
| A put, with no cache | 105 to 123 µs | 124 to 153 µs |
| A patch, likewise | 119 to 138 µs | 111 to 131 µs |

With the store's cache, the answers and rows of one node among 600 that patch and increment are the same as before. The table is from `BenchmarkWriteACrowdedDocument`, run alternately three times each on a shared machine. In the golden story, a round of live changes grew from 467 bytes to 469, and a run from 492 to 499. An epoch drops the Touches of earlier epochs' puts.

The search after a swap first read the snapshot's document for every changed key. In `freight` on 600 nodes that took 1.8 s of one returner's core in the first 20 s, and up to 2 s later, though that workload has no such put: every node had restarted.
It now reads only the unsettled documents, and those with a put or a delete beyond the cut. With 30,000 patches over 200,000 documents, it takes 99 to 149 ms, where it took 224 to 322. That was not run again at full size.
What is left is a scan of the overlay. A node could skip that too, if a mark on its disk said that it had never made such a put.

## What failed on the way

- The old view kept its snapshot open just as the sweep came, so that stayed on disk until the next. A history with an epoch every 11 s never got rid of it. The sweep now waits for the search.
- The mark was first written in format 10 too. The released program folds it alike, but the golden story pins what a writer of that format records.
- A leaf's put leaves a Touch for another reason too, even if it replaces every value. Its entry then gained other depots' later values. Such a Touch now names its own change, and counts for nothing here.
- A counter first lost the increments that an epoch had summed, if the fold of the delete dropped that sum while the put's node had later increments. A model testing real nodes found it. The simulator had not, since it asks only that a restated number invent nothing.
- 600 depots that had each put a document of 1 MiB would each have added a copy. A depot now leaves its put as it is if the later ones would add over 4 MiB between them.
