# A counter lapses, and is restored, as a number that it never showed: its increments are added to a set that had lost

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K7 (docs/promises.md#lapsed-values): what a deadline takes is listed, and can be restored. D4: no node shows a value that
nobody wrote. N2 and N3 say what the counter is.

What a user does: one depot sets a counter to 400 while a cut-off one, later, removes it. The removal wins. A client then adds 2, and
every node reads 2. The document is given a ttl and expires. The operator retries its lapsed values.

Expected: 2, with 400 listed apart.
Got: one entry, of 402, which the retry writes. The 2 that showed is in no list.

With --control the removal has seen the set.

## The cause

byWriter and Lapses.Take (internal/crdt/deadline_lapsed.go) add the increments to the latest Value of the field, and dueIn
hands them no Reset, so a removal that won is ignored. Two creations that merged go wrong alike, since each lapses by itself:
900 + 3 beaten by 800 showed 803, and lapsed as 903 and 800.

## The fix

A set that lost to a removal, or to a set in a merged creation, is handed out by itself and marked as beaten (`State.sharesOf`). The increments then lapse alone, and a retry by filter adds them to the set that won, in either order.
To move them into the other creation's entry was rejected, since a fold may end one creation and not the other.

## The test

`TestIncrementsDoNotLapseWithASetThatLostToARemoval` in `internal/crdt` fails without the fix.
`lab/bugs/testdata/lapsed-counter-is-added-to-a-set-that-had-lost` stages it on real nodes.
