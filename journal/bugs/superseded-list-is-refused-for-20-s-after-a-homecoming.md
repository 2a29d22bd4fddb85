# After a homecoming, a depot's list of superseded values gets 503 for up to 20 s, though the links are idle

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a homecoming that drops some of a depot's beaten values. The wait was longest if that depot could not find them all itself.

**Found by:** the check from outside, in the scenario `comebacks` with seed 72. The kind and rank are model-labelled.

## How it showed

The swarm had converged. For 15 s more, one list was refused since values were "still on their way".

## The cause

The list is refused until its depot has said that it has those values, or that a custodian must stand in. That word shared a chore with withdrawals, and so their pause of 10 s after each swap. By then the custodian looked for it only every few seconds.
A lost inquiry was suspected first. A build that logged each step, and in which no depot found its values, showed every depot speaking 10 s after its swap.

## The fix

The pause holds back only withdrawals. The word is the same one small write for each depot, so at 600 depots it costs no more bytes. It waited for a storm to end as well, until [a later change](../1020-runs-that-went-row-by-row.md#lists-that-were-refused-after-a-storm).

## The test

`TestADepotsWordOnDroppedValuesDoesNotWaitForItsSurvey`, in `internal/replica`.
