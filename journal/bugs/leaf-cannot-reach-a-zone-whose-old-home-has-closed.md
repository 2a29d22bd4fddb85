# After a zone is moved and its old home is closed, as the guide says, a linked leaf can neither write to the zone nor read it at home until its next update

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (a leaf with a long --pace, or one that its budget has slowed; home move; then the old home stops or is removed).
Promise: H2 and H11: every kind of write works in a zone, at any node. docs/homes.md: home_unreachable means "the home is out of touch".
Expected: a grant, since the leaf is linked to the zone's home itself.
Got: 504 and then 503 home_unreachable, each after 10 s, for the rest of the pace (an hour here).

--control leaves the old home running.

## The cause

home/forward.go sends to the home that the leaf's own, old record names, and only that depot can point to the next. When it is silent,
or removed, nothing asks the upstream, and nothing hurries an update. Nor is an earlier redirection remembered.

## The fix

We first had the leaf fetch an update after each failure, which [spent its budget](failed-requests-to-an-absent-home-spend-a-leafs-month.md). It now sends the next request to its upstream, which points to the home. So the first request after such a move still fails, and the next one finds the zone.

## The test

`TestALeafFindsAZoneWhoseOldHomeHasClosed` in `lab/leafsim`.
`lab/bugs/testdata/leaf-cannot-reach-a-zone-whose-old-home-has-closed` stages it on real nodes.
