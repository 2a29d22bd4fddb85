# After a set of 20.0 races an increment, the field shows the increment alone, or refuses all increments as "not a counter", even once it has been put as 20

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A set of 20.0 that races an increment of -3 reads -3, and if the set is the later, all increments get 409 not_a_counter through epochs, even after a put of 20 that reads back as 20.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: N2, increments that a set had not seen are added to it [docs/promises.md#concurrent-writes]; N4, only a field that is no integer
gets `not_a_counter`, and `12.0` counts as 12. The exact rules admit the conflict, but not the refusals that follow it.

What a user does: a stock-taking writes 20.0, as Python and Java write a float, while a depot that is out of touch takes 3.

Expected: 17. At the least, a field that reads as a whole number can be added to.
Got: if the set was earlier, -3. If it was later, 20.0, and an increment gets 409 `not_a_counter`, through epochs.
A put of {"tons": 20} answers 200 and the field reads 20, yet increments still get 409.

With --control the set is spelt 20. Shown in 3 runs of 3.

## The cause

internal/crdt/merge_layout.go, countLeaf, adds only to a value that is spelt as an integer. In merge_spelling.go, respellAsInteger
refuses a value that isApart, and a put of the same number writes only a note that keeps it apart (editor.put, editor.respell).

## The fix

From format 10 on, increments add to any whole number, however it is spelt. One function reads that base for a document, a quarantine entry, a lapsed entry and a retry (`baseReader` in `internal/crdt/counter_base.go`). An increment writes no note, so there is none to fall or to be missed.

## What it cost

An increment of such a number writes one entry fewer. The epoch that moves a swarm to format 10 adds increments to a whole number that they were in conflict with.

## The test

`TestIncrementsAddToAWholeNumberHoweverItIsSpelt` and `TestTheSpellingOfANumberChangesNothing`, in `internal/crdt`. `lab/bugs/testdata/set-with-a-point-jams-a-counter` stages it on real nodes.
