# If the old home's disk is lost during a move, the zone can stay closed for ever. No command opens it

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination. If a restarted home moves its zone while its backlog is on its way and then dies, the zone is moving for ever: no open, move or take-over mends it, even after removing the new home too.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

(No write to the zone, and no read with ?at=home, is ever answered again, and its holds never expire.)
Promise: H12 and H13 (docs/homes.md#when-the-home-is-gone): remove the depot, and `tideline home open NAME --take-over` "goes on from all the grants
that the depots in touch have". H11 lets a zone stay closed only until a link is mended.

What a user does: a home with a failing machine has been cut off, and has restarted. Its link comes back, and the operator at once moves its zone to
another depot, while the backlog is still on its way. The old home then dies for good. The operator removes it, and takes the zone over.
None of the backlog is in the zone, so every depot has every grant.
Expected: the zone takes writes again.
Got: at the new home, `home open --take-over` succeeds and changes nothing: the zone is "moving" for ever. `home move` is refused there. At any other
depot the take-over is refused, since the new home is a member. If that healthy depot is removed as well, the take-over answers
"other depots have writes ... that have yet to arrive here; try again", for ever. The control lets the backlog arrive before the old home dies.

## The cause

the move's record names all of the old home's changes as "after" (internal/replica/home/move.go, noteHeld), those of its earlier starts too, and
the record overtakes those. home.go, checkNamed, then waits for changes that no disk has. open.go, OpenZone, returns at once if the record names
this disk's permit, even for a take-over; and otherwise merges last.After into what awaitOwed waits for, even for a take-over.

Shown in 3 runs of 3.

## The fix

A take-over waits only for what the nodes that answer say they have. At the new home itself, it begins a term if the record names changes that have not come. The 503 names that command.

## The test

`TestAZoneWhoseOldHomeDiedInAMoveCanBeTakenOver` in `lab/zonesim`.
`lab/bugs/testdata/zone-stays-closed-for-ever-after-a-move` stages it on real nodes.
