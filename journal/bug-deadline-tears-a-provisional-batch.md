# A batch with a condition stands in part, if a deadline that it had not seen takes one of its documents

**Status:** open

**Rank:** 1, broken promise

**Exposed:** Anyone who sends conditional batches that edit a document to which another depot gives a time to live, or a shorter one, at the same time: that edit is listed as `expired` while the rest of the batch stands.

## How it showed

A cut-off depot booked a slot and a crane in one batch, with a condition on both. Another gave the slot a second to live. When they met, the ship had the crane, and its booking of the slot was listed alone as `expired`.
The next epoch made that final. It is the same if a plain put has cleared the expired slot away. The batch does fall whole if an epoch has ended the slot before the batch arrives.

## The cause

[The rule for deletes](bug-conditional-batch-stands-in-part.md) goes by `End` entries, and a deadline leaves none until a fold has passed it. By then that fold has judged the batch. The replay knows neither the `Expiry` entries beyond the snapshot nor the time of day.
It passes over a plain write's clearing on purpose, since that may prove void. `checkNotTorn`, in the model, looks only for the reason `deleted`.

## The fix

None has been built. Three ways were weighed, and the first seems right.

- Treat a deadline as a delete that is yet to take effect. An `Expiry` would carry a witness, as an `End` does, and a batch would record the deadline that it accepted. It would fall to an earlier one that had not seen it.
  Verdicts stay free of the time of day. But the batch loses before the deadline has passed, both formats change, and every `Expiry` must be brought to the replay.
- Judge again when the deadline passes. Then verdicts differ with each depot's clock, and the deadline in force itself depends on verdicts.
- Let only the fold fell the batch. That mends the final outcome, and leaves the batch torn until then.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/deadline-tears-a-provisional-batch/run`, on three real nodes, which is expected to fail.
