# While its only hub fetches an epoch, none of a depot's writes leave it, and no node raises any alarm

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault. While its only hub fetches an epoch, none of a depot's writes leave it, and after 150 s with that neighbour no node has writes_not_leaving or any other alarm.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: F10 (docs/networks.md#if-something-is-wrong: the alarm writes_not_leaving means that "It has had neighbours for two
minutes, and none has taken a write"; docs/formats/rules-swarm.md#staleness: such changes "raise an alarm that names it").

What a user does: runs two hubs and three depots behind NAT. One hub is down while the swarm takes 25 MB and compacts. It starts
again, on a link of 1 Mbit/s, and the other hub fails. A depot takes a write.

Expected: within two minutes the write is on another disk, or the depot has writes_not_leaving.
Got: after 150 s beside its hub, the write is on one disk, and no node has any alarm. That lasts as long as the fetch does.

## The cause

both sources of the alarm count only time with a neighbour on the node's own epoch (relay.Stats().Neighbours):
internal/replica/leaving.go, watchLeaving, and internal/replica/catchup/lag.go, surveyLeaving. Nothing is handed to a neighbour
that is behind.

Seen in 2 runs of 2. With --control the hub's link is fast.

## The fix

The two minutes count beside any neighbour, whatever its epoch. The writes still wait for the hub's fetch.

## The test

`TestWritesThatWaitBesideANeighbourOnAnOldEpochRaiseAnAlarm`, in `internal/replica`.
`lab/bugs/testdata/writes-wait-behind-a-fetching-hub-with-no-alarm` stages it on real nodes.
