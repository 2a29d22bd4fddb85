# After a refound, the dead depots' superseded values cannot be listed or retried, though the survivors have them on disk, and no alarm says why

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: rare (a lost majority, of over seven depots).
Promise: K4, a value that has left the documents "outlives any disks but one"; BK10, each survivor brings all its conflicts and quarantine; B1.
  lost-majority.md says to remove only those "that were stolen, or that you will not see again".
What a user does: seven of nine depots are lost, each with one superseded value. Refounds by the runbook, and lists those values.
Expected: each list has its value.
Got: 503 "no depot in touch has a whole copy of them ... see the depots' alarms" for the lists whose four holders all died (watched for 90 s), and no alarm.

With --control the dead are removed too.

## The cause

internal/protocol/aside/tend.go, holders, and spares.go, adoptOrphans, give up only on holders that are Removed, and not on those that a refound has dismissed.

## The fix

A current depot whose spares are the whole of a list becomes its keeper once all the holders have been away for a minute, whatever the cause. A list with values that only those holders had is still refused, since it is short.

## The test

`TestAListWhoseHoldersAreAllAwayIsServedFromSpares` in `internal/replica` fails without the fix.
`lab/bugs/testdata/refounded-swarm-refuses-the-dead-depots-superseded-values` stages it on real nodes.
