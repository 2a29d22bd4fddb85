# A grant that a leaf confirmed with two copies is undone when the home's disk is replaced, and the key is granted again

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A leaf confirms a grant with ?copies=2, counting itself; after the disk of the home is replaced, plain home open asks no leaf, and the crane is granted twice.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

(A final grant is undone, with no take-over. It is quarantined once the leaf is back.)
Promise: H2 (docs/homes.md#writing): nothing can undo a grant "but a take-over, or the loss of every disk that has it".
H12 (docs/homes.md#when-the-homes-disk-is-replaced): only "grants that never left the lost disk are gone, which ?copies=2 prevents".

What a user does: a ship's client claims a crane in its upstream's zone with ?copies=2, and gets 200, "copies": 2, "final": true. The home's disk is lost
before another depot has the grant, and the ship's link drops. The home starts on a new disk, and the operator runs `tideline home open`, with no --take-over.
Expected: the opening waits for the ship, or names it; or else the leaf does not count itself, and says 202.
Got: the zone opens at once, and the crane is granted to a second ship, while the leaf still shows the first grant as final.
In the control the claim is made at a depot, which is then cut off in the same way. The opening is refused until that is back.

## The cause

internal/daemon/node/copies.go, AwaitCopies, counts a leaf as one of the two copies of a forwarded grant. But internal/replica/home/open.go,
OpenZone, asks only h.Members() what they hold, and a leaf is not among those.

Shown in 3 runs of 3.

## The fix

The roll before a term takes in every leaf that has not been removed (`replica/home/roll.go`). Each node also says which record of the zone it has, so a move that only a leaf has heard of stops the opening too.
The cost: while any leaf is away, a zone is opened again only with `--take-over`, and each silent leaf takes 10 s to find, 32 at a time and for 30 s at most.

## The test

`TestAZoneIsNotReopenedWhileALeafIsAwayWithAGrant` in `lab/leafsim`.
`lab/bugs/testdata/reopened-zone-forgets-a-grant-that-a-leaf-holds` stages it on real nodes.
