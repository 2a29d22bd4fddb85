# Revert undoes a good removal, or a good object, that reaches it while it runs, and does not say so

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. A good removal or object from another depot that arrives while revert runs is not put back, and neither revert nor `outcome overwrote` names it; the removal is in no list.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK7, of other depots' writes to the same fields, revert "puts back any that arrive within three seconds of its end", and
  `tideline outcome NAME overwrote` lists later ones (docs/runbooks/backup.md#undo-a-mistake).
What a user does: depot0's mistake sets `pilot` in three documents. While depot1's link is down for a moment, its clients mend them: one by a
  plain value, one by an object, and one by removing the field. revert runs at depot2, and the three writes reach depot2 before it ends.
Expected: all three stand, with a `keep` line each.
Got: only the plain value is put back. The other two documents have the backup's pilot on every node. revert exits with 0, and neither it nor
  `outcome depot2 overwrote` names them. The object is among its document's conflicts; the removal is nowhere.

## The cause

internal/cli/revert_raced.go, reversion.newlyBeaten, knows only what `outcome overwrote` lists. A removal that loses is never listed, and the members
  of a beaten object have no winner (internal/crdt/merge_read.go, State.conflict, looks only at the same path).
Shown in 4 runs of 4. With --control all three writes are plain values, and all are put back.

## The fix

After its grace, revert reads each document that it wrote again, with its hidden writes, and makes the new losers again in their order: values, objects, nulls and removals. It does so after a failure or an interrupt too. A second run names what lost to one that was killed.
It costs one more read of each document. An epoch forgets a removal, so a run during which one passed says that it may have missed some.

## The test

`TestRevertGivesWayToAWriteThatWasOnItsWay` in `internal/cli`.
`lab/bugs/testdata/revert-undoes-good-writes-that-arrive-in-time` stages it on real nodes.
