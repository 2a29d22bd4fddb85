# A balance that read as 505 is quarantined as two entries, and retrying them leaves 5. The 500 is then in no read or list

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. A balance of 500.0 + 5 is quarantined (or lapses) as two entries; a retry by filter settles both and leaves 5, with the 500 in no read or list.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D2, an acknowledged write shows or is listed; N4, `12.0` counts as 12; Q4 and Q8, a retry writes the entry's values afresh,
and leaves the latest value with its increments [docs/formats/rules-api.md#retrying-an-entry]; K7 and K9, in a lapsed entry "a counter is one number".

What a user does: a depot sets a balance to 500.0, as Python and Java write a float, adds 5, and reads 505. Another depot, out of touch,
deletes the document. The operator retries the quarantine by filter. A second such document simply expires, with no race, and is retried from the lapsed list.

Expected: both come back with 505.
Got: each is listed as two entries, {"balance": 500.0} and {"balance": 5}. The retry of the quarantine settles both, refuses nothing, and
leaves 5. That of the lapsed list restores one of the two, and refuses the other.

With --control the balance is spelt 500. Shown in 3 runs of 3.

## The cause

internal/crdt/merge_spelling.go, respellCounters, is applied only to a standing document's cells. The quarantine (quarantine_gather.go)
and Lapses.Take (deadline_lapsed.go) lay their cells out without it, so countLeaf finds no integer beneath the increments. In a retry,
editor.increment (write_field.go) then skips respellAsInteger, and overwrites the "non-integer" 500.0 with the increment.

## The fix

From format 10 on, increments add to any whole number, however it is spelt. One function reads that base for a document, a quarantine entry, a lapsed entry and a retry (`baseReader` in `internal/crdt/counter_base.go`). An increment writes no note, so there is none to fall or to be missed.

## What it cost

An increment of such a number writes one entry fewer. The epoch that moves a swarm to format 10 adds increments to a whole number that they were in conflict with.

## The test

`TestIncrementsAddToAWholeNumberHoweverItIsSpelt` and `TestTheSpellingOfANumberChangesNothing`, in `internal/crdt`. `lab/bugs/testdata/retry-of-a-counter-with-a-point-drops-its-base` stages it on real nodes.
It now waits for an epoch before it retries the lapsed entry, and still fails on f4a07a2b. The retry without that wait is [an open bug](lapsed-counter-cannot-be-retried-until-an-epoch.md).
