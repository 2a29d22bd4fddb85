# Busy documents: idle names, and tables

**Status:** in use. It changes no answer, and no byte of a change or an epoch.

**Summary:** on shared keys, a document's Removals grow with the square of its writers until the next fold, and every request walked them. That filled 600 cores with live traffic alone.
The cache now leaves out the names that cover nothing, and keeps a field that many write as a table. [Entry 641](641-one-node-under-live-traffic.md) has the figures for a whole node, and what is still in the way.

## The problem

A value names at most four rivals. Since `58a259a3`, a name that it drops goes into a Removal, or the value would come back. One writer's Removals unite, so each of 600 writers comes to name all the others in each field.
That fix was never measured among many writers. At minute 15 of `scatter` the busiest document has 975,000 such names, or 16 MB. A read resolved them once and a write twice, and the next few documents evicted one another from a cache of 32 MiB.

## What each change gains

A store by itself at minute 15 of `scatter`, among 600 writers, in three runs each: `bench busy --measure store`, as in entry 641. Every run gave the same hash of all answers and written rows.

| | % of a core | Busiest read, ms | Busiest write, ms |
|---|--:|--:|--:|
| `336fe3c2` | 126–130 | 13.4–14.0 | 24.6–24.7 |
| Joining in one pass, alone | 82–85 | 14.3–14.4 | 24.9–25.2 |
| A cache of 128 MiB, alone | 66–70 | 14.2–14.9 | 26.0–27.7 |
| Idle names left out, in 32 MiB and without the two joins* | 39–40 | 2.9–3.1 | 2.8–3.1 |
| All three* | 36–37 | 2.9–3.2 | 2.8–3.2 |
| **All three, and tables*** | **31–33** | **2.2** | **1.5–1.7** |

\* These also have the small changes of entry 641, and find a value's own Removal in one pass.

- **Joining in one pass.** `joinContexts` inserted one name at a time, `isSpentField` joined all of a field's Removals though a value showed, and each value searched for its writer's Removal.
- **A share of the budget.** The cache has a sixth of `--memory`: 128 MiB at a depot, 32 as before at the least budget, and 21 at a partial leaf. The first trial had a fixed 256.
- **Idle names.** A name is idle once its writer has a later plain value in the field. It covers nothing, and never will, since a writer's changes arrive in order.
- **Tables.** A field of 32 entries or more has a row of 56 bytes for each writer, and one of 32 for each total, with no pointers.

## Options

| Option | Outcome |
|---|---|
| Join a field's Removals into one, with no writer | The first trial. It was as quick, but held only for documents of one incarnation with no deadline or claim. And a receipt names the very Removals that hide a value from a fast clock, so it would have changed |
| **Leave out idle names** | Every Removal still covers just the entries that it did, so it holds for any document. Two writes pass on a whole Removal, a leaf's repeated null and a sparing Removal's floors. They, and retries, read the document afresh |
| A table that picks a write's rivals itself | The trial did that in 77 µs. But it repeated `nameRivals`, which is where the fix that caused all this was made |
| **A table that gives back the fields that an edit names** | The editor stays the only one that knows its rules. It costs about 0.5 ms more for each write of the busiest document |
| Update a table in place, under a lock | A view that another request has overtaken could not use it |
| **Copy a table when it changes** | 34 kB for a field. Forms never change, as before, and a document keeps earlier ones once it has overtaken a view |
| Write no such Removals | Overwritten values come back: conflicts at rank 100 rose from 77 to 471 in a trial. The Removal is what a replica that lacks the later value goes by, so we found no way to do without it and keep the answers |

Tables take the place of the entries in which a crowded document was kept. What is left of it is small, and is kept encoded like any other. A wide or an abridged document is still kept as entries, less its idle names.

## What is not made quick

These still cost in proportion to the writers, though not to their square:

- a put, a delete, a claim, and any write under a deadline, which get all the entries;
- a field with a claim's value, a counter that has been set or made due, and any field of an abridged document.

A scan that asks for authors, a retry, and a swap, which empties the cache, read the whole document.

## Checks

`TestADocumentWithTablesReadsAndWritesAsTheWholeOneDoes` has eight replicas race, with nested objects, counters, deadlines, claims, retries, leaves and folds. At each step it compares the entries that the tables give back, two reads, and all that a store takes from an edit.
About 460 histories of 400 steps passed. Of three faults that we planted it found two, and missed a withdrawn value whose names went on counting. In half of the simulator's depots, two entries make a table.

## Wrong guesses

- That a request would cost under 0.5 ms once it no longer resolved the whole document. Catching up with 300 changes takes about that by itself.
- That scans were slow because of the documents that they list. A scan that starts just after a busy document unpacked that one's block, in every table. A document of over 32 KiB now has a block to itself.
