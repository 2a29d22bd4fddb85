# A `follow` ticket from an earlier refounding keeps a new swarm `rejoining` for ever, with no alarm

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A swarm that had been refounded, and later moved by an export with the same settings.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

After the move every node stayed `rejoining` and stale. `status --wait` never returned, and no alarm said why.

## The cause

Refounding puts a ticket in every depot's settings, and nothing took it out. In the new swarm each node took itself to be on its way to the ticket's swarm, which no longer existed.

## The fix

The upgrade's runbook takes the line out. A node that has a ticket, and has met no depot of that swarm, now has an alarm that names it, which also catches a ticket that was misheard.
The node cannot simply ignore it, since a survivor that is cut off looks just the same, and must not vote in the swarm that it has left.

## What it cost

A survivor that is cut off while it waits to follow has one more alarm.

## The test

`TestADepotThatFollowsATicketWhichLeadsNowhereSaysSo` in `internal/replica`, `TestTheUpgradeRunbookLeavesNothingOfTheOldSwarmInTheSettings` in `e2e`, and `lab/bugs/testdata/old-follow-ticket-wedges-an-upgraded-swarm` (at `ad775b05`).
