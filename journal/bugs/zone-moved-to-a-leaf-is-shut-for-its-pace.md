# A zone that is moved to a linked leaf takes no writes from any depot until that leaf's next update, which may be a day off

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use. A zone that is moved to a linked leaf with a long --pace stays moving until its next update (up to 24 h), every write at a depot gets 504, and the old home cannot take it back.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H11 (docs/homes.md#moving-a-zone): the zone takes no writes for "normally one trip", and longer only "if a link fails". L14: a leaf can be a home.

What a user does: moves a zone to a ship that runs with --pace 1h. Every link is up.
Expected: the zone takes writes again within seconds, as with --pace 1s (the control). Or the move is refused.
Got: a minute later it is still "moving". Each write at a depot waits 10 s and gets 504. The old home cannot take the zone back.
It ends at the leaf's next update, or if a client of the leaf itself happens to write to the zone.

## The cause

the leaf answers the request for its permit at once, but the move's record reaches it only with an update. Nothing in
internal/replica/home/forward.go, Homes.serve (askPermit), or move.go brings that forward. So each of the two names the other as the home.

Shown in 3 runs of 3.

## The fix

A leaf fetches an update at once when it is asked for its permit, is sent a request for a zone that it takes to be another's, or lacks what a record names. It does so at most once a second. The old home repeats its request each second while it waits.

## The test

`TestAZoneMovesToALeafWhateverItsPace` in `lab/leafsim`.
`lab/bugs/testdata/zone-moved-to-a-leaf-is-shut-for-its-pace` stages it on real nodes.
