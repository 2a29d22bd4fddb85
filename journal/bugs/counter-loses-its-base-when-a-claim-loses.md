# A stock of 100.0 reads as -2, on every node and for good, because an order that took from it lost its claim

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A final stock of 100.0 reads as -2 instead of 98, everywhere and for good, if the first increment of it was in a batch that loses its claim, though no write raced the set.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: N1, each increment counts once; N4, `12.0` counts as 12 [docs/formats/rules-merge.md#values-and-counters]; M5 and M6, only
writes that race are in conflict [docs/promises.md#concurrent-writes]. The exception to N2 is for a set that races an increment. None does here.

What a user does: stores a whole number with a point, as Python and Java write a float. It is final. One depot then sends a batch that
claims an order and takes 1 from the stock. Another, which reads 99, takes 2 with a plain increment. The batch loses to a rival claim on the order.

Expected: 98, with no conflict.
Got: -2, final after an epoch, with 100.0 as a conflict of a write that had seen it. Further increments go on from -2.

With --control the stock is spelt 100. Shown in 3 runs of 3.

## The cause

internal/crdt/merge_spelling.go. Increments are added to `100.0` only while a Spelling note on it is in force (respellCounters).
Only the first increment writes one (editor.increment in write_field.go calls respellAsInteger if what shows is no integer), and that note
falls with its batch. Every later increment relied on it.

## The fix

From format 10 on, increments add to any whole number, however it is spelt. One function reads that base for a document, a quarantine entry, a lapsed entry and a retry (`baseReader` in `internal/crdt/counter_base.go`). An increment writes no note, so there is none to fall or to be missed.

## What it cost

An increment of such a number writes one entry fewer. The epoch that moves a swarm to format 10 adds increments to a whole number that they were in conflict with.

## The test

`TestIncrementsAddToAWholeNumberHoweverItIsSpelt` and `TestTheSpellingOfANumberChangesNothing`, in `internal/crdt`. `lab/bugs/testdata/counter-loses-its-base-when-a-claim-loses` stages it on real nodes.
