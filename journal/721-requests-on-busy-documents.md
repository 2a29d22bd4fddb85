# Requests on busy documents: straight into the tables, and fewer conflicts

2027-01-10

**Status:** in use. It changes one answer: a read may list only 100 of a document's conflicts. Its targets are **not met**.

**Summary:** the busiest document's read and write each take 0.7 to 0.95 ms, where they took 1.4 to 1.8. The target is 0.5. Other requests take 30% less. Half of what is left is catching up with about 350 changes.

## What changed

- **Entries go straight into the tables,** the newest first, on a load and on a catch-up (`crdt/cache_crowd_absorb.go`). Idle names are dropped as they are read. Before, the layers were decoded, sorted and joined first.
  A document with over 512 entries, or 256 KiB, that belong in no table is read as before.
- **A patch gets only the values that it could name,** and those that decide their wear (`crdt/cache_crowd_rivals.go`). They are the field's own entries, so the editor is unchanged.
- **A read lists the latest conflicts of each field,** at least 100 in all, and always the depot's own. It counts the rest. `GET /v1/conflicts` and a scan with authors list them all.
- **A full cache admits a document sooner the larger it is,** and always from 15,000 entries. This has not been measured.
- **The benchmark was wrong.** It encoded answers with `encoding/json`, which the server does not use. It now uses the server's encoder, so the table has both.

## Figures

`bench busy --seed 6401 --minute 60 --warm 20 --seconds 30 --measure store`, on a 32-core AMD EPYC virtual machine at a load of 90 to 270. Old and new ran side by side. The new program has other changes of the same day.

| ms | `e5d8ad3b`, old benchmark, 2 runs | Now, beside that | `e5d8ad3b`, mended benchmark, 3 runs | Now, beside that |
|---|---|---|---|---|
| The busiest document's read | 1.58, 1.90 | 0.76, 0.68 | 1.47, 1.57, 1.36 | **0.92, 0.95, 0.90** |
| … its write | 1.33, 1.55 | 0.82, 0.70 | 1.72, 1.80, 1.52 | **0.93, 0.91, 0.94** |
| Another read | 0.87, 1.07 | 0.61, 0.56 | 1.06, 1.13, 0.99 | 0.74, 0.75, 0.76 |
| Another write | 1.06, 1.28 | 0.75, 0.68 | 1.38, 1.44, 1.28 | 0.92, 0.92, 0.91 |
| A page of a scan | 3.1, 3.6 | 1.8, 1.6 | 3.0, 3.1, 2.7 | 2.1, 2.2, 2.1 |
| All requests, % of a core | 10.5, 12.7 | 7.2, 6.5 | 12.9, 13.6, 11.9 | 8.7, 8.7, 8.7 |

Each change, in single runs at minute 5 with 300,000 documents:

| ms | Read | Write | |
|---|--:|--:|---|
| Before | 2.37 | 1.63 | |
| Straight into tables, and few rivals | 2.32 | 0.92 | with the same hash of all answers |
| The server's encoder | 1.3–1.5 | 0.8–0.9 | listing and encoding conflicts was still 56% of the read |
| 100 conflicts | 1.1–1.2 | 0.9 | it still found each conflict twice, and sorted their times |

| Statements that CI counts, at minutes 5 and 60 | Before | Now |
|---|--:|--:|
| A read of the busiest document | 657,000; 585,000 | 446,000; 427,000 |
| A write to it | 445,000; 533,000 | 113,000; 146,000 |
| Another request | 135,000; 381,000 | 105,000; 280,000 |

## What stands in the way

- **The catch-up waits for memory.** It follows a chain through the memtable, one miss after another, and then copies three tables. Giving rows to the tables as they are applied would avoid the chain, but would put that work on the loop.
- **A load unpacks all of a document's names,** though it keeps almost none. Loads were five eighths of the other requests' time, 20 to 50 s after a start.
- **Puts, deletes, claims and writes under a deadline still cost in proportion to the writers.** They gain only from the catch-up. A delete names every value, and a put's receipt every writer's Removal, so what they make is that large.
  Under a deadline each writer leaves a Touch, for which there is no table.
- **Kept runs** are decoded as before, and were not measured again. Nor were watches, which read as a get does.

## What failed

- The first version dropped a name as idle, and then met an older claim's value that the name covered. The random histories found it at once. It now gives up if an entry does not fit its field's table.
- The first choice of rivals forgot merged creations, in which a patch removes all of the other's values. The same test found that.
- It copied large values that the overlay's join shares, which took an oversized document's read past its limit of four copies.
