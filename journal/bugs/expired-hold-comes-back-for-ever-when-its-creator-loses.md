# A hold that has expired comes back with no deadline, and blocks its key for ever, when the batch that created it loses

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and one lost claim.
Promise: T1, from its deadline on a document reads as absent and its key can be claimed; T2, a patch with no ttl leaves the deadline.

Two depots take one crane. The later one's batch also puts a hold with a ttl of 5 s. A client there patches a note into the hold,
which then expires. The link returns. Expected: the hold stays absent, as on f4a07a2b.
Got: it shows again everywhere as {"note": "late"}, final, with no `expires`, and a claim on its key gets 412.

With --control the hold is not patched.

## The cause

1c90b194. The patch backs the creation (editor.back, internal/crdt/merge_backing.go), but the Expiry that it saw falls with the batch.
lab/model's rule "every write gave the document a deadline, yet it has none" was loosened in the same commit (setsNone, mayCreate).

## The fix

An edit backs a provisional creation only if it would mean the same without all that its creator wrote (`State.standsAlone`). Any other loses with it, and is listed. `lab/model` again refuses a document that has lost the deadline which its writers saw.

## What it cost

Such an edit is quarantined, though it had no condition.

## The test

`TestAnEditThatReliesOnItsCreatorsValuesFallsWithThem`, in `internal/crdt`. `lab/bugs/testdata/expired-hold-comes-back-for-ever-when-its-creator-loses` stages it on real nodes.
