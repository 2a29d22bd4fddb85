# A conditional delete whose condition holds gets 409, if a batch has edited two creations of its key and one has since lost

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Two depots must create one key, one of them by an increment in a batch that later loses, and a second batch with a condition must set that counter meanwhile. The delete is not made, and the client is told to try after the next epoch.

**Found by:** the simulator, in 1 of 9,600 histories. The kind and rank are model-labelled.

## How it showed

A depot answered a conditional delete with "the condition holds, but this write would lose at once to an earlier one". The simulator's reference grants it. `e5d8ad3b` does the same.

## The cause

The second batch put its value in the other depot's creation, and only removals in the one that could fall. So it neither fell with that one nor backed it (`editor.back`), and yet it defended both (`editor.restOnCreation`).
Once the first batch had lost, reads had no such creation, and the delete's record did not name it. But the replay takes a defended creation to stand unless the snapshot or a claim says otherwise (`Replay.fateOf`), so it was a rival that the delete had not seen.

## What was tried

Nothing yet. A batch could leave undefended a creation from which it only removes. That changes its record, and must first be shown to tear no batch.

## The test

`lab/bugs/testdata/claim-is-refused-once-a-defended-creation-has-lost` is expected to fail.
