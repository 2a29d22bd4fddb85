# After a zone is moved and its old home is closed, a linked leaf whose budget is putting off an epoch cannot write to the zone for hours

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (--monthly-budget, of which 2% at most is used; an epoch; home move; the old home stops).
Promise: H2 and H11; docs/leaves.md#the-budget: its clients' questions to other depots are never held back.
Expected: a grant, at the second try at the latest, since the leaf is linked to the zone's home itself.
Got: 503 "depot2 did not answer", while the leaf says that it will wait for hours.

--control leaves the epoch out.

## The cause

3553b8e7 is incomplete. Homes.giveUp only hurries an update, and none is sent on an older epoch; leaf/pace.go, Target, fetches no epoch while wait() > 0.

## The fix

The leaf needs no update to find the zone. After a failure it asks its upstream first, so each request then crosses its link twice.

## The test

`TestALeafFindsAZoneWhoseOldHomeHasClosed` in `lab/leafsim`.
`lab/bugs/testdata/leaf-on-a-budget-cannot-reach-a-zone-whose-old-home-has-closed` stages it on real nodes.
