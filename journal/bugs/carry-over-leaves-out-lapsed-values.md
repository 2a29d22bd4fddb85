# Carry-over lists none of a leaf's lapsed values if --from is a URL, and none that no epoch has taken yet if it is a backup

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. carry-over silently lists none of a leaf's lapsed values from a URL, and none that no epoch has taken yet from a backup.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: BK8, a "superseded or lapsed value" of the forked side that the kept side never had "is listed" (docs/runbooks/fork.md#2-carry-its-writes-over);
  T7 and K7, no deadline loses a value.
What a user does: on the forked side, a ship's booking expires and an epoch takes it. Then a depot's booking expires. The forked depot lists both as
  lapsed. The operator runs carry-over, with that depot's URL, or with a backup of it.
Expected: both are listed, either way.
Got: from the URL, only the depot's. From the backup, only the ship's. There is no warning, and step 4 then puts the forked folders aside.

## The cause

internal/cli/carry.go, keptAside, asks for the lists of /v1/members, which has no leaves. internal/daemon/node/backup.go, Backup.KeptAside, reads
  only segments, and not the expired documents that are still in the backup's view (aside.Pending).
Shown in 4 runs of 4. With --control the depot writes both bookings, an epoch takes both, and both ways list them.

## The fix

Both ways now read the backup's segments, and what its view has yet to hand over, less what is marked as settled. A node's lists are asked for only in format 8. A list that the backup lacks is reported.

## The test

`TestWhatTheForkedSideHadSetAsideIsListed` in `internal/cli`.
`lab/bugs/testdata/carry-over-leaves-out-lapsed-values` stages it on real nodes.
