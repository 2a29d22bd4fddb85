# A partial leaf that has taken a zone up stops being its home when it changes upstream, and answers a fresh 404 for a hold that it granted as final

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (the depot that hands the zone over is cut off from the other depots; no disk is lost).
Promise: H2, H3, H11, S1, L1 and L3: a grant is never undone, a home goes on granting, and a leaf shows its own writes through any loss of its upstream.
Expected: the ship shows the hold, and goes on granting, as it does with no link at all.
Got: some 40 s after the move it lists the old depot as the home, refuses grants with home_unreachable, and answers `repairing` (damage, it says) for the hold and
the feed. After the next epoch the hold is a 404 that is not stale, quarantined as orphaned. It has no alarm. All comes back when the old home does.

--control makes it a full leaf. --urgent makes it a full leaf with a pace of 10m at which the zone is urgent, which fails too.

## The cause

a new upstream has a partial leaf drop the changes that it lacks itself, here the zone's record and the earlier grants. replica/proxy/pledges.go
prevents that for forwarded writes, but home/move.go, takeUp, pledges nothing.

## The fix

A partial leaf that takes a zone up pledges its record and the earlier grants. It goes on granting, and takes no updates from an upstream that lacks those, until they turn up or their depot is removed.

The pledge is saved just after the record. A power cut between the two leaves none.

## The test

`TestAPartialLeafStaysAHomeThoughItsNewUpstreamLacksTheMove` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-drops-its-own-grants-when-it-changes-upstream` stages it on real nodes.
