# A plain write to an expired key can revive a batch that had lost to a deadline, and so oust a claim that its own batch builds on

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Two depots must create one key at once, one in a batch with a condition and one with a `ttl`, and the first must then give it a `ttl` that passes before the next epoch. Only provisional claims change places, and what loses is listed.

**Found by:** the simulator, in a history with deadlines. The kind and rank are model-labelled.

## How it showed

A depot took a plain batch that edited two documents, and one of them was gone at the next read. That one had been created by a provisional claim, which the batch itself had just made lose.

## The cause

The first batch fell to the other creation's deadline, which had not seen it. So its rival for a second key stood. Both creations then expired by the later deadline, which lay in the batch's.
The write that cleared them away repeated that deadline for the other creation (`editor.borrows`), and the replay took it for the Expiry that governs there. A real Expiry names the batches that its writer saw fall to a deadline (`lifetime.felled`), so that they stay down. This one does not (`ending.asExpiry`).
So the first batch stood again, and its rival fell. `67331475` does the same.

## What was tried

Nothing yet. The clearing could carry that list too. That changes an End's bytes and some verdicts, so it needs a rule of the format.

## The test

`lab/bugs/testdata/write-to-an-expired-key-revives-a-lost-batch` is expected to fail.
