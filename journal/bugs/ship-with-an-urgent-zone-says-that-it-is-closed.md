# A healthy leaf whose own zone is urgent has the alarm home_closed for good

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use. A healthy leaf whose own zone is urgent (the documented set-up) has the alarm home_closed for good, and home open does not clear it.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

(A false alarm that nothing clears, and that hides a real one.)
Promise: H12 and L14; docs/monitoring.md#alarms: home_closed means that the "disk has been replaced, copied, restored or damaged, so it grants nothing".

What a user does: follows docs/leaves.md#urgent-prefixes. A ship runs with --urgent @home/SHIP/, and opens its zone.
Expected: no alarm, as without --urgent (the control).
Got: within one pace its status says that it "has closed its zones", though the zone is open and grants. The cure that the alarm names,
`tideline home open`, succeeds and leaves the alarm up. So does a restart.

## The cause

the zone's record names the lane's permit. The leaf's other node has the same name and no permit, so internal/replica/home/survey.go, surveyAll, takes
the zone for one that it has closed. internal/daemon/urgent/status.go, Leaf.Status, passes that alarm on, and drops the lane's own of the same code.

Shown in 3 runs of 3.

## The fix

Each node's survey passes over the zones that are the other's. So the node with the other keys also no longer expires the holds of a zone that it had opened before that became urgent. It costs nothing.

## The test

`TestAnUrgentZoneIsNotTakenForClosed` in `e2e`.
`lab/bugs/testdata/ship-with-an-urgent-zone-says-that-it-is-closed` stages it on real nodes.
