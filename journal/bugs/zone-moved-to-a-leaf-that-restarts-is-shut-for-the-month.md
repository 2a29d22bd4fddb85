# A zone that is moving to a leaf whose budget is spent takes no writes for the rest of the month, if the leaf restarts before it has taken it up

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (an orderly restart during the fetch that the move needs).
Promise: H11 and D20; docs/leaves.md#the-budget: what a leaf must fetch "to take up a zone that is moved to it" is never held back.
Expected: the leaf goes on with the fetch, and opens the zone.
Got: 503 for the zone, while the leaf is linked and says that its next update is next month.

--control leaves the restart out.

## The cause

3553b8e7 is incomplete. overdrawnAt (leaf/pace.go) is only in memory, and the old home repeats its offer only for 10 s (home/move.go, awaitArrival).
Later requests for the zone only Hurry.

## The fix

A write that comes back, after the leaf has pointed it to the old home, counts as the offer. We first went by the asker's epoch, which failed at a partial leaf.

## The test

`TestAZoneMovesToALeafThatRestartsMeanwhile` in `lab/leafsim`.
`lab/bugs/testdata/zone-moved-to-a-leaf-that-restarts-is-shut-for-the-month` stages it on real nodes.
