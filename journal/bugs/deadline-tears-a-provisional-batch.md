# A batch with a condition stands in part, if a deadline that it had not seen takes one of its documents

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** Anyone who sends conditional batches that edit a document to which another depot gives a time to live, or a shorter one, at the same time: that edit is listed as `expired` while the rest of the batch stands.

## How it showed

A cut-off depot booked a slot and a crane in one batch, with a condition on both. Another gave the slot a second to live. When they met, the ship had the crane, and its booking of the slot was listed alone as `expired`.
The next epoch made that final. It is the same if a plain put has cleared the expired slot away. The batch does fall whole if an epoch has ended the slot before the batch arrives.

## The cause

[The rule for deletes](conditional-batch-stands-in-part.md) goes by `End` entries, and a deadline leaves none until a fold has passed it. By then that fold has judged the batch. The replay knew neither the `Expiry` entries beyond the snapshot nor the time of day.
It passes over a plain write's clearing on purpose, since that may prove void. `checkNotTorn`, in the model, looked only for the reason `deleted`.

## The fix

A deadline now counts as a delete that has yet to take effect, from the moment that it is set. A batch records the `Expiry` that it went by on each document, and an `Expiry` names the transactions that its writer saw.
The batch falls whole to a later and shorter deadline that had not seen it. If that was set by a claim, the two are rivals. This covers a deadline in a concurrent creation that merges with the batch's document, and one that comes back because a renewal lost.

Two other ways were rejected on paper. To judge again when the deadline passes would make verdicts differ with each depot's clock. To let only the fold fell the batch would leave it torn until then.

The first draft let a batch stand again once the deadline's document was deleted. The simulator showed a delete that so left a document showing at its own depot.
Now a delete changes nothing, and a write that puts the deadline off lists the batches that it saw fallen to it, which stay so.

A deadline that arrives after an epoch has made the batch final takes its one document, as a late delete does. And a deadline that raced a longer one lists all of its document when it passes. A batch that did not race it has stood whole until then, and its values are listed with the rest so as not to be lost.

A review found [one order of arrival that changed a verdict](verdict-depends-on-which-deadlines-a-replay-met.md). No batch fell in 4,400 stories where nothing raced, nor in 1,500 where depots renewed one document at once by the same time to live.
The model had allowed a batch to fall to a deadline that its own later one replaces, and no longer does.

## What it cost

- A batch loses even if the deadline is far off, or its document would have been renewed or deleted by then. It waits for the renewal that it had seen.
- Each document of a conditional batch adds 5 to 20 bytes to its record, and perhaps the name of a change. An `Expiry` names one change for each other depot with an undecided claim on its document.
- Every write of a deadline now goes past the replay, as a delete does. That was not timed.
- A batch on a key without a claim looks at each document that the key has had since the last epoch, if that has a deadline and is not all its own depot's work.

## The test

`TestABatchFallsWholeToADeadlineThatItHadNotSeen`, `TestABatchStandsBesideADeadlineThatCannotTearIt` and `TestABatchDoesNotLookAtEveryRenewal` in `internal/crdt`; the model's `checkNotTorn`; and `lab/bugs/testdata/deadline-tears-a-provisional-batch/run` (at `ad775b05`).
