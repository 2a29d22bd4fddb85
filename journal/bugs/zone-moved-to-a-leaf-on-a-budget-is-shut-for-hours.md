# A zone that is moved to a linked leaf whose budget is putting off an epoch takes no writes anywhere for hours, and cannot be moved back

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (--monthly-budget, of which 2% at most is used; an epoch; home move).
Promise: H11 and H2, docs/homes.md#moving-a-zone: the zone is shut for "normally one trip", or until a link that failed is mended.
Expected: the leaf takes the zone up, or the move is refused and the zone stays where it is.
Got: 200 "moving". Then 503 home_unreachable at every node, the leaf too, for the leaf's whole wait (up to 11 hours here; the rest of the month
if the budget is spent). No link has failed, and no node has an alarm. To move it back gets 409, and so does a take-over.

--control gives the leaf no budget.

## The cause

home/forward.go gives its permit (askPermit) whatever the budget. hurryForHomes only hurries an update, and none is sent on an older
epoch; leaf/pace.go, Target, fetches no epoch while wait() > 0. The fix of zone-moved-to-a-leaf-is-shut-for-its-pace covers only the pace.

## The fix

A leaf that is offered a zone sets its budget aside until it has all that its upstream had then. That may cost it an epoch that it would have skipped.

To refuse the move was the other choice. But a leaf on a tight budget is behind most of the time, and an epoch could still come between its consent and the record.

## The test

`TestAZoneMovesToALeafWhateverItsBudget` in `lab/leafsim`.
`lab/bugs/testdata/zone-moved-to-a-leaf-on-a-budget-is-shut-for-hours` stages it on real nodes.
