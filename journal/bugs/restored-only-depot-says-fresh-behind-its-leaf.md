# A restored only depot answers old values as fresh, and grants a taken crane again, while a linked leaf shows it a later epoch

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one disk is lost, and the backup is an epoch old). No vouch is given.
Promise: F4, a node says stale while it knows of a newer epoch; F6 and BK3, a restored depot answers `joining` until it has caught up, "so its clients never
  miss what they wrote after the backup" (docs/runbooks/backup.md).
What a user does: runs one depot with a full leaf. After the backup a crane is claimed, and an epoch makes that final at both. The depot is restored.
Expected: once the leaf has linked, the depot shows the claim, or answers 503, or marks its answers stale.
Got: it is `current` for good. The crane reads 404 with stale false, and a rival's claim gets 200, while its own `tideline leaves` lists the ship on the later epoch.

With --control no epoch follows the backup, and the leaf hands the claim back.

## The cause

internal/replica/catchup/olddisk.go, meantToBeAlone, and join.go, admission, take a swarm with one member to be alone, though it has leaves
  (Members.Leaves). internal/replica/epochs.go, newest, leaves out the epochs of linked leaves.

## The fix

It is that of [the fork](restored-only-depot-forks-from-its-leaves.md).

## The test

`TestARestoredOnlyDepotGetsItsLaterEpochsFromALeaf` in `lab/leafsim`.
`lab/bugs/testdata/restored-only-depot-says-fresh-behind-its-leaf` stages it on real nodes.
