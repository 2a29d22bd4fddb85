# While a ship fetches one more urgent prefix, its unaffected zone refuses depots' writes and is listed as closed, though it grants aboard

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an added urgent prefix on a thin link.
Promise: L12, docs/runbooks/new-ship.md: only keys that become urgent, or stop being so, wait. "Other keys are served meanwhile."
Expected: the zone is open and grants. Got: 503 home_closed for the whole fetch, and `closed` in the ship's list.

Control: the ship restarts with the same prefixes.

## The cause

431ca662 is incomplete (f4a07a2b refuses aboard too). answerAsHome (internal/replica/lane.go) and Leaf.Zones
  (internal/daemon/urgent/route.go) still go by `changing`, and not by `served`.

## The fix

A request goes to the node whose prefixes have the zone, during a change too. A zone that is moving between the two names the other's permit, and so is closed anyway. It costs nothing.

## The test

`TestAZoneStaysOpenWhileAnotherPrefixBecomesUrgent` in `e2e` covers the list.
`lab/bugs/testdata/ships-zone-is-closed-to-depots-while-another-prefix-becomes-urgent` stages it on real nodes.
