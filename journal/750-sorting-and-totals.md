# Sorting and totals

**Status:** in use.

**Summary:** the 20 longest-waiting of 200,000 containers took 200 pages and 9 s. The first 20 of 300,000 now take 1.7 ms, and totals of all of them 0.70 s, where PostgreSQL takes 1.1.
A sort's cursor is a place in the order, and both features read only the fields that they name.

## The order

An index's sort keys were coarse: a float for a number, 64 bytes of a string, and all arrays alike. That is enough to propose keys, and not to order them. Nor had a document that lacked the first field any entry.

| Option | For and against |
|---|---|
| Keep them, and sort each run of equal keys by reading its documents | No new format. But URLs with a long common start make one run of the whole index, which every page must read |
| **Exact keys, cut at 1,024 bytes, and an entry for every document** | The order is the entries' order. The same bytes name a group of totals and an element of `$in`, so a second encoding went. A sparse index doubles in size |
| A new version of the database for that | It would also end every feed's cursor. The index's description got another name instead, so each release drops the other's indexes and keeps the feeds |

**Documents that lack the field.** CouchDB leaves them out, which makes a list short without saying so. Last in both directions suits "the top 20" best, but is no longer one walk of the index once there are two fields.
So they come first, as in SQLite and MongoDB, and descending is the exact reverse. `$exists` now narrows an index, so leaving them out is free.

**Ties** go by key, whatever the index. With further fields in the index that means walking to the end of each tie, in the index alone. Ordering ties by those fields would be cheaper, but an index would then change an answer, and a cursor would belong to one.

**One mechanism, a shortlist,** takes the first so many places from any source: several ranges of an index, its pending keys, or all the documents.
The last is what answers while an index is compared with its documents, after every restart and rejoin. To refuse instead would have stopped sorts for a minute just when a depot comes back.

A cursor is never put at an entry outside the query's prefix, though that would bound a page's work: it would show a token another's key and values.

## Totals

Sums are big integers with a count of decimal places. Floats lose 0.1 + 0.2, and fractions pay for a common divisor at each step. A digit over 400 places from the point is refused, or `1e999999999` would take the node's memory.
Totals hold one view, and give up the turn for pages every 5,000 documents. On one core there is only one such turn, so keeping it would stop every scan for seconds.

Totals that are kept up to date as documents change were not built. Deadlines and verdicts change documents with no write, and a scan is right by construction.

## Reading only some fields

If a document has one creation and only plain writes, each field is decided by itself. `crdt.Pick` then drops the other fields' entries before resolving, and long values stay on disk. Any other document is resolved whole.
A random test holds the two ways to one answer.

| A query with no index, on a busy machine | µs a document |
|---|--:|
| Whole documents (on an idle one) | 12.8 |
| Only the tested fields | 3.2 |
| No search for counters among long values that are not read, and plain loops | 2.2 |
| One cursor for a walk and its reads, and no copy for the selector (on an idle one) | 2.0 |

## Wrong turns

- The node cuts a page short when superseded values make it too large, and gave a key as `next`. A sort refused that as its cursor. It was found by reading, after the first landing. Such a page is now read again with a lower limit.
- The benchmark's first "wrong answer" was its own: totals with no prefix counted its watchers' marks.
