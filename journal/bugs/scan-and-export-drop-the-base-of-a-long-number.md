# Scans, queries and exports give -5 for a counter that a read gives as 115, on every node and for good

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. After an increment of -5 on a whole number spelt in over 32 bytes (120 from a DECIMAL(65,30) column), with no race or fault, GET gives 115 but scans, queries and exports give -5 on every node for good, and an index changes the query's answer.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: N1 and N4, an increment is added to a whole number such as `12.0` [docs/formats/rules-merge.md#values-and-counters];
S1 and D4, a client sees its own writes and no value that nobody wrote; I2 and I4, a query returns the documents that match,
and an index never changes an answer [docs/queries.md]; X1, an export has the same documents [docs/cli.md].

What a user does: imports a CSV file from a SQL column of type DECIMAL(65,30), so that 120 is spelt with 30 decimals.
An epoch passes. A client increments that field by -5. Nothing races, and nothing fails.

Expected: 115 by every way of reading, with no conflict.
Got: GET and the feed give 115. A scan, a query and `tideline export` give -5, with another version and 120 as a conflict.
A query for 115 finds the document only once there is an index. Later epochs do not mend it.

With --control the number is spelt 120.00. Shown in 3 runs of 3.

## The cause

internal/crdt/merge_spelling.go, respellCounters, passes over a value whose ValuePointer is set. A snapshot keeps a
document's first values apart from 33 bytes up (storage/snapshot/layout.go, isLongAt), on the assumption that merging never needs
to read one. A point read clears the pointer as it loads the value, but a scan's loadFar (storage/view/view.go) does not.

## The fix

From format 10 on, increments add to any whole number, however it is spelt. One function reads that base for a document, a quarantine entry, a lapsed entry and a retry (`baseReader` in `internal/crdt/counter_base.go`). An increment writes no note, so there is none to fall or to be missed.
A walk and a fold load a long value before they merge, if its field has increments (`crdt.WithBases`). In the earlier formats a scan is mended too, and the fold keeps its digest.

## What failed on the way

To keep such numbers out of the cold part was weighed. The converting fold would have had to read every long value, and a difference could not have crossed formats.

## What it cost

Two binary searches for each long value of a document that a scan visits. Not timed.

## The test

`TestAScanAddsIncrementsToALongNumber`, in `internal/storage/view`. `lab/bugs/testdata/scan-and-export-drop-the-base-of-a-long-number` stages it on real nodes.
