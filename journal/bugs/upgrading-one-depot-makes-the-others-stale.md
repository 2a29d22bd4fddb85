# A depot that loses its link just after its upgrade leaves the other depots stale, with their lists refused, until it returns

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault. Each upgraded depot names its old copies of others' lists as owed, so if its link fails just after its first start (or is thin) healthy depots mark every read stale, refuse their own superseded lists and take short backups until it returns.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: F5 (docs/operating.md#what-a-nodes-state-means): a node that is in touch with a majority and has caught up gives answers that
are not stale. K1: any node can list and restore a superseded value. BK1: a backup has every list. U5 lets a depot be stale only until it
has carried its own folder over.

What a user does: upgrades three depots one at a time, by the runbook. depot0 has 20 superseded values. It has carried them over, is fresh,
and lists them. The last depot starts on this release, and its link fails as soon as the others have heard from it.
With --thin no link fails: the last depot has an uplink of 256 kbit/s, and the list has 3 MB.
Expected: depot0 and depot1, which are a majority and each have the whole list, go on as before.
Got: every read at depot0 says stale, though its status says current and not stale. Its list gets 503 at both depots, and a backup warns that
it lacks values. That lasts for as long as the last depot is away. With --thin the list is served, but depot0's reads are stale until a
needless copy of it has crossed the other depot's uplink.

With --control the link fails 10 s later, or is not thin. Shown in 2 runs of 2, and 1 of 1 with --thin.

## The cause

each depot that is upgraded turns its old *copies* of the others' lists into new segments, and names them in the catalog at the stage
`carried`, which is owed at once (internal/protocol/aside/carry.go, Carrying.Finish), even if that edition has been carried already. The
owner lacks the new segment, so its list counts as short (read.go, sourceOf), and Node.markShort makes all its reads stale. Peers.CatchUp mends
that only from a keeper that is still on the old release.

## The fix

A keeper's copy is not owed once the owner has carried as much. See [journal 401](../401-old-copies-stand-by.md).

## How it ended

Only a swarm in which `450e2491` ran beside a later program could meet it. That is no longer offered ([630](../630-one-release-beside-this.md)), so its reproduction has gone.
