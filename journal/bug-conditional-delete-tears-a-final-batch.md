# A delete with a condition takes one document from a batch that is already final, though it had not seen that batch

**Status:** open

**Rank:** 2, broken promise

**Exposed:** It takes a batch with a condition that edits a second document without one, an epoch, and a conditional delete of that document at a depot that has heard of neither. The edit is listed as `deleted`, and the rest of the batch stands.

## How it showed

The check against the promises found it in `mixed` (seed 976343, at `mix/batches/156/`), once its rule for P50 no longer excused every late delete. A batch claimed one document and put another, and an epoch made it final.
A cut-off depot had deleted the second with `If-Match`. When it returned its delete stood, and the batch's put was quarantined alone.

Before that epoch the two would have been rivals, and one would have fallen whole. A final claim should beat every claim that had not seen it. A plain delete must win against a final batch, but this one need not.

## The cause

It has not been traced in the code. It seems that an epoch keeps no sign that a plain edit was part of a batch with a condition, so the late delete meets no rival.

## The fix

None has been tried. The fold could mark such an edit as it marks a claim, for conditional deletes alone to lose to.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/conditional-delete-tears-a-final-batch/run`, on three real nodes, which is expected to fail.
