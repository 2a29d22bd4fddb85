# Revert puts the backup's old value over a field in which the mistake beat another depot's good write, once that has moved to its depot's list

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. Once the good write that the mistake beat has moved to its depot's list, revert restores the backup's older value instead of saying `unsure`.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK6, "a value that beat another depot's" is `unsure`: revert "says why, and leaves it alone" (docs/runbooks/backup.md#undo-a-mistake).
What a user does: depot1 sets a field during a short outage, and depot0's mistake beats it. All are in touch again, and a few epochs pass. The operator
  runs revert at depot2.
Expected: `unsure`, as the same command says before those epochs, or at depot1 after them.
Got: `restore`, and the field has the backup's value on every node. The good write stays on depot1's list until its 30 days end, and nobody is told.

## The cause

internal/cli/revert/plan.go, planner.hasConflict, goes by the document's `conflicts`, which only the loser's own depot still shows.
  internal/cli/revert_raced.go, lookAround, asks for `outcome overwrote`, but of the node at --url, and only so as to ignore what it finds.
Shown in 4 runs of 4. With --control revert is run at depot1, and says `unsure`.

## The fix

The plan reads what the mistaken depot overwrote, from every list, and treats a value there as it does a conflict. It also leaves a field in which the mistake raced an equal value or a removal. It costs one pass over the lists, under the prefix.

## The test

`TestRevertLeavesAFieldInWhichTheMistakeRacedAnother` in `internal/cli`.
`lab/bugs/testdata/revert-overwrites-a-disputed-field-after-some-epochs` stages it on real nodes.
