# A discarded quarantine entry comes back, into the document or onto the list, when a third depot returns

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A discard that answered 200 is silently undone when a returning depot's claim beats the one that had quarantined the entry: the discarded value becomes the document's, final, or is listed again.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q5 (docs/runbooks/quarantine.md#2-decide): "Discard drops them for good", and docs/api.md#writes-that-lost:
"Discards the entry at every depot". The only exception that is stated is a racing retry.

What a user does: one depot deletes a booking, with a condition, while another sets its price by mistake. The price is
quarantined as `deleted`, and an operator discards it, with a 200. Likewise a plain put of a crane loses to a claim, and
is discarded. Then a third depot returns from an outage, with earlier claims on both keys.

Expected: neither discarded value shows or is listed again.
Got: the discarded price is the booking's on every node, and final after an epoch. It has overwritten the right price,
which is in no list, and nothing says that the discard was undone. The crane's entry is back, with its old id.

## The cause

editor.settle (internal/crdt/retry_write.go) makes a discard depend on whatever put the entry in the quarantine
(dependOn(..., mustStand)): "if it is undone, so is the retry or discard". A retry that falls is listed, but a discard
that falls leaves no trace, and the API takes a discard of an entry that is not final with no warning.

It showed in 3 runs of 3. With --control the third depot claims nothing, and both stay discarded.

## The fix

A discard gets 409 while only a provisional claim keeps the write out, and the answer says how to go on (`State.CheckDiscard`). No right answer can be known then: if that claim loses, the write replaces a value, and an epoch may drop that one before the discard arrives.
A lost claim can still be discarded at once. From format 10 on, that keeps it from standing again when its rival lets go (`Replay.noteDiscard`). What is left of that case is [another bug](epoch-overrules-the-discard-of-a-lost-claim.md).

## What it cost

Such an entry stays listed until the next epoch.

## The test

`TestAWriteThatMayYetTakeEffectIsNotDiscarded` and `TestADiscardedClaimDoesNotStandAgain`, in `internal/crdt`. `lab/bugs/testdata/discarded-write-comes-back` stages it on real nodes.
