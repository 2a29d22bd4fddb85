# A returning depot's epoch still expires a hold that the majority has renewed, if that depot made a plain write to the key while it was away

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: docs/formats/rules-time.md#expiry, "No epoch expires a document whose renewal a majority of the voters held when its ballot
opened". T5: if a depot writes to a key that it found expired while another had renewed it, the old document stands.

A client renews a hold every half second, with copies on a majority. Another depot is cut off for 7 s, patches a note onto the key
with no condition, and is asked for an epoch as its link returns.
Expected: the hold lasts, and the note loses. Got: the holder gets 412, the document is only the note, and the renewals are `expired`.

## The cause

View.SparesRenewals (internal/storage/view/renewals.go) asks for the deadline of the document that shows at the cut. That is
the note's new one, which has none, so every voter clears the draft. The fold then expires the cleared hold beneath it.
The fix 7f1b12f9 is incomplete. With --control there is no note.

## The fix

A voter also looks at the deadline of the incarnation that was renewed, if a write inside the cut has cleared that away.

## The test

`TestAnEpochFromADepotThatIsBehindExpiresNoRenewedHold`, in `internal/replica`.
`lab/bugs/testdata/returning-depot-that-wrote-to-a-hold-still-expires-it` stages it on real nodes.
