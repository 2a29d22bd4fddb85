# An epoch could undo an acknowledged retry, and list its entry again, if it held the discard of the creation that the entry built on

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** If a conditional creation lost, and you discard its entry and then retry that of a later write to it while an epoch is being made, the retried value can leave the document again; it returns to the quarantine, so nothing is lost.

## How it showed

In the scenario `patient` of `lab/promises`, a creation lost its claim, with an increment that had been made on it. The creation's entry was discarded, and the increment's was retried.
It was on no list for 200 s, until an epoch that had been proposed at about the time of those two was committed. Then it was listed as `lost-claim` again (P34, P53, P54).
In the shortened story there is only one retry, and the increment also leaves the document.

## The cause

The retry of a write to a lost creation stands only if that creation has fallen. A snapshot forgets the verdict once the creation's own entry is settled, and the retry then fell for want of it. So did a discard.

## The fix

The snapshot has other evidence: it still marks the incarnation as lost. If it lacks the write altogether, it is enough that the incarnation is not alive.

## What it cost

The verdicts change in these cases.

## The test

`TestAnEpochThatSettlesALostCreationUndoesNothingOfALaterWrite` in `internal/crdt`.

A review had the lost creation stand after all, and then be deleted and forgotten. The retried increment never counted twice.
