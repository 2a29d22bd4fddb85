# A write that damage took at its depot, and that a returning depot still holds, ends neither shown nor listed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. A copies=2 write that damage took is left out of `recovered` because a provisional claim had replaced it; when that claim loses, the value is neither shown nor listed.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D10, a write that was given up and later turns up "shows on all of them, or else is listed in the quarantine as `recovered`"
[docs/formats/rules-swarm.md#when-every-copy-is-damaged]; D19, a write that another node has shown survives its own depot's disk.

What a user does: a depot sets a berth to 4, with ?copies=2. The one neighbour that has it changes that to 5, with If-Match, and both lose their links.
Damage takes the write from both of the first depot's files, so on its return the swarm gives it up. The neighbour returns, and then a third depot,
whose earlier conditional put beats the neighbour's claim.

Expected: berth 4, which only the lost claim had replaced, shows or is listed as `recovered`.
Got: the berth is 0 again, 5 is listed as `lost-claim`, and 4 is nowhere. The write's other field is listed as `recovered`.

With --control the third depot returns before the neighbour. Shown in 3 runs of 3.

## The cause

internal/crdt/damage_recovered.go, State.Recoverable, leaves out each value that is not live, even if only a claim that may yet fall has
replaced it. Repairs.listFile (storage/store/repair_givenup.go) then deletes the last copy.

## The fix

A value that only a provisional transaction has replaced is listed as `recovered` too (`State.mayShowAgain`). That holds in every format.

## What it cost

If that claim stands in the end, the entry has a value that was overwritten.

## The test

`TestAGivenUpValueIsRecoveredFromBehindAClaim`, in `internal/crdt`. `lab/bugs/testdata/given-up-write-is-dropped-behind-a-claim-that-loses` stages it on real nodes.
