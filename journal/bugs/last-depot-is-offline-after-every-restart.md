# A swarm that was shrunk to one depot is `offline` after every restart, and is told to refound

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A swarm that was shrunk to one depot by the runbook. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

The only member was stale after each restart, and could not compact. One alarm said to bring that very depot back, or to refound. A vouch lasted only until the next restart.

## The cause

A sole voter whose settings name a peer waits to meet one, since its disk may be an old copy. The runbook left `peer` in the settings, and nothing said to take it out.

## The fix

The runbook takes it out, and the alarm says to. The advice to refound is gone.
The wait itself stays: a roster in which every other depot has been removed may be an old one too, and the setting is the only sign of that.

## What it cost

Nothing.

## The test

`TestTheOnlyDepotIsToldToDropItsPeersAndNotToRefound` in `internal/replica`, and `lab/bugs/testdata/last-depot-is-offline-after-every-restart` (at `ad775b05`).
