# After a take-over, a late grant is neither counted nor quarantined if the successor's document happens to read the same

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. After a take-over, a late grant that leaves the same value as the successor has (each side takes 1 from a stock of 10, or grants the same lock) is neither counted nor quarantined, and there is no alarm.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H14 and D2 (docs/homes.md#when-the-home-is-gone): "If the old home was still granting, its clients and the successor's may both have been told
yes. Its late grants are then quarantined", with the alarm foreign_write. The one exception is "a write that changes nothing".

What a user does: a zone has a stock of 10. Its home and one other depot are cut off. The home is removed, and its zone is taken over. On each side a client
takes 1 from the stock, and another is granted the same lock, {"held": true}. The other depot then returns with the old home's grants.
Expected: the late increment and the second grant of the lock are in the quarantine, and the new home has the alarm.
Got: the stock is 9 after two confirmed withdrawals, and two clients hold the lock. Every depot has both sides' changes, but the quarantine, the conflicts
and the lost writes are empty, and there is no alarm. In the control the sides take different amounts and name the holder, and both are listed.

## The cause

internal/replica/home/foreign.go, isCopy and foreignIn, look for a foreign write by comparing values, and not by its writer. And edit.go, edit.copy,
writes an increment to the copy as its total. So each home's copy says 9, and survey.go, Homes.tidy, finds nothing. surveyZone then deletes the old term's grant.

Shown in 3 runs of 3.

## The fix

A term now records which changes it began with, and the home knows a late grant by the change that made it, under the other term's key (`replica/home/late.go`). It quarantines the copy from that change on, whatever its value. If it has written over the copy meanwhile, it lists the grant itself, as `recovered`.
To tell by the copy's writers alone was tried on paper and dropped: no record names a term's writers, and a fold can drop all that one of them wrote to a grant while its copy stays.
A term that an older release began has no such record, and only values tell there. The cost is one small document for each term, and a second walk of the zone at an opening.

## The test

`TestALateGrantIsListedWholeThoughTheSuccessorGrantedTheSame`, `TestALateGrantIsListedThoughTheSuccessorHasWrittenOverItsCopy` and `TestOfTwoTakeOversOnlyTheLosersOwnGrantsAreListed` in `lab/zonesim`.
`lab/bugs/testdata/late-grants-vanish-if-the-successor-granted-the-same` stages it on real nodes.
