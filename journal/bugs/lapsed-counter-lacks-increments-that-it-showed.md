# A counter lapses as another number than it showed, if two depots had set it at once. The difference is in no list

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: T7 and K7 (docs/promises.md#lapsed-values): whatever a deadline takes is quarantined or lapsed, and can be restored.
N3 says what the counter is: the later set, with the increments that it had not seen.

What a user does: the majority adds 30 to a stock, and then sets it to 7. A cut-off depot sets it to 100 a little later. After the
link returns all read 130. The document is given a ttl, and expires. The operator retries the entry of the depot whose set won.

Expected: that entry has 130, and its retry restores 130.
Got: 100. The 30 are in no lapsed, superseded or quarantine entry.

With --control the majority only adds, and makes no set.

## The cause

State.dueCount (internal/crdt/deadline_lapsed.go) leaves out the increments that any set had seen (accountedFor), where a
read leaves out only those that the winning set had seen (seenBySet, counter.go).

## The fix

A counter lapses without just those increments that its latest set had seen, as in a read (`State.notInCounter`). What is handed out is no part of an epoch, so no hash changes.
At first that also held for an incarnation that a fold had ended. The simulator showed that its increments then lapsed again in each later epoch.

## The test

`TestACounterThatTwoDepotsSetLapsesAsItShowed` in `internal/crdt` fails without the fix.
`lab/bugs/testdata/lapsed-counter-lacks-increments-that-it-showed` stages it on real nodes.
