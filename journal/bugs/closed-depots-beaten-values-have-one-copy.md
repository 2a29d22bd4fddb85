# Once a depot was closed, its superseded values were on one disk for good, and the list read as empty when that disk went

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** A swarm that closed a depot, and within 30 days lost or closed the one that kept its list.

## How it showed

After a depot was closed and one other disk was replaced, every node answered 200 with an empty list, and none had an alarm.

## The cause

Only a list's owner ever made a copy, and a keeper answered for a copy that it had never had.

## The fix

When the owner has been removed and one keeper is left in touch, another depot fetches the copy and names itself as a second keeper. Three are in line, in case the first cannot. The keeper has an alarm until then.
A keeper with a new disk fetches from its fellow. An owner whose keeper is removed chooses another at once. [The rolling change of disks](rolling-disk-change-loses-beaten-values.md) tells how a short copy is recognised.

## What it cost

One more copy of a closed depot's list, until its values' time is up.

## The test

`TestAClosedDepotsValuesGetASecondCopyAgain` and `TestAClosedKeepersCopyIsMadeAgain` in `internal/daemon/node`, and `TestAClosedDepotsValuesStayForThirtyDays` in `internal/daemon/superseded`.

A review replaced each disk of eight depots twice by the runbook, and closed five of eight in a row, under load and with no pauses. No write and no superseded value was lost. A keeper could still [go by its owner's old word](handover-counts-a-disk-that-has-gone.md) for a few seconds, which is fixed too.
