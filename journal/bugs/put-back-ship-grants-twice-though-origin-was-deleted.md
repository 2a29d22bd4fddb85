# A leaf whose own zone is urgent grants a key twice after its machine is put back, though the operator has deleted `origin`

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. At a leaf whose own zone is urgent, deleting origin after putting a machine back (as the runbook says) does not close the zone, since the lane has its own origin: one key is granted twice.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H1, H12 and H15 (docs/homes.md#a-machine-that-is-put-back, docs/runbooks/backup.md): "delete the file origin from the data folder before the node
starts. That tells it that it is a copy", and a copy closes its zones. docs/leaves.md tells ships to make their own zone urgent.

What a user does: a ship runs with --urgent @home/SHIP/. Its disk is imaged. It then grants a berth to Ada, with two copies. At sea the image is put back, and
the operator deletes `origin` from the data folder, as the runbook says.
Expected: 503 home_closed, as at a leaf without --urgent (the control).
Got: the zone is open, and the same berth is granted to Bea, "final": true.

## The cause

the zone's home is the lane, which internal/daemon/urgent/urgent.go, startLane, starts as a node of its own in urgent/store. That has its own
`origin` and `permit` (internal/daemon/node/origin.go, loadOrigin), and is not told that the folder around it is a copy.

Shown in 3 runs of 3. It needs a loop device.

## The fix

A node that starts on a new copy deletes its lane's `origin` too, durably, before it marks its own folder.

## The test

`TestWhatAStartMakesOfItsFolder` in `internal/daemon/node`.
`lab/bugs/testdata/put-back-ship-grants-twice-though-origin-was-deleted` stages it on real nodes.
