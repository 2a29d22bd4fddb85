# Retrying a quarantined increment of -1 turns a live stock of 100.0 into -1, and the 100 is then in no read or list

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. Retrying a quarantined increment of -1 overwrites a live stock of 100.0 with -1, with no conflict and nothing refused.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: N4, an increment takes `12.0` as 12 [docs/formats/rules-merge.md#values-and-counters]; Q4, a retry writes the entry afresh; and by filter,
increments "that cannot be added ... become a conflict" [docs/runbooks/quarantine.md#2-decide]; D2.

What a user does: stores a whole number with a point, as Python and Java write a float. A batch that claims an order and takes 1 from the stock loses
its claim. The operator retries the stock's entry, by filter.

Expected: 99, which the same increment gives when a client sends it.
Got: -1, with no conflict and nothing refused.

With --control the stock is spelt 100. Shown in 3 runs of 3.

## The cause

internal/crdt/write_field.go, editor.increment, skips respellAsInteger when it is retrying, takes 100.0 for no counter, and overwrites it.

## The fix

From format 10 on, increments add to any whole number, however it is spelt. One function reads that base for a document, a quarantine entry, a lapsed entry and a retry (`baseReader` in `internal/crdt/counter_base.go`). An increment writes no note, so there is none to fall or to be missed. In the earlier formats a retry now leaves the note that a client's increment does.

## What it cost

An increment of such a number writes one entry fewer. The epoch that moves a swarm to format 10 adds increments to a whole number that they were in conflict with.

## The test

`TestIncrementsAddToAWholeNumberHoweverItIsSpelt` and `TestTheSpellingOfANumberChangesNothing`, in `internal/crdt`. `lab/bugs/testdata/retried-increment-replaces-a-number-with-a-point` stages it on real nodes.
