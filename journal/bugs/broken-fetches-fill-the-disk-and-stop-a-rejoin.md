# A depot deletes nothing of the fetches that newer epochs have overtaken. They fill its disk, and it then never rejoins by itself

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. Old snapshots and overtaken fetches are never swept while a newer epoch is known, so five half-finished fetches fill a disk of four times the snapshot, and the depot stays stale with cannot_store on a good link until somebody restarts it.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D6, a node that has missed any number of epochs rejoins with no operator (docs/runbooks/outage.md). B8, B9 and E12.
  docs/formats/rules-swarm.md#other-faults allows an old snapshot only 100 s more than it is needed.
What a user does: a depot has a disk of four times its snapshot (128 MB and 32), with nothing else on it. Its link comes up five times, each time
  for about half of a fetch. In between, the others write and make an epoch. The link then comes up for good, at full speed, and writes stop.
Expected: it rejoins in seconds. It needs room for two snapshots.
Got: `snapshots/` has the remains of those fetches, down to the reserve. The depot stays stale on an old epoch, with `cannot_store`.
  That alarm's cure is to free space, but nothing there is the operator's. A restart happens to mend it, which no document says.

## The cause

Replica.sweep (internal/replica/sweep.go) is the only caller of Shelf.Keep at a depot, and does nothing while a fetch is under way or a newer
  epoch is known. So the bound maxUnfinished (internal/storage/snapshot/keep.go) is never applied while it matters. The fetch waits for
  room (fetch.apply, internal/protocol/rejoin/build.go), and the room waits for the fetch.
Shown in 3 runs of 3. With --control the link stays down through three epochs. It needs root, for a tmpfs, and tc.

## The fix

A fetch that lacks room no longer holds the sweep back. That sweep also deletes the remains of every other fetch. Those are still kept while there is room, since their ranges may count toward a newer epoch.

That alone passed the script, but not the simulated story, which showed two more causes. An overtaken fetch that lacked room still counted as nearly done, and was never given up. And a running fetch holds the packs of all earlier ones, so it now starts again once they have been dropped. It keeps the ranges that it has built.

A fourth cause showed later. The sweep spared the newest unfinished build on disk, which was an overtaken one if the running fetch had yet to record anything. It now spares none that is older than the fetch.
The story's disk had been too small for two snapshots, so it passed only while the depot finished no overtaken epoch, and hid that.

## The test

`TestFetchesThatWereOvertakenLeaveRoomForTheLast`, in `internal/replica`.
`lab/bugs/testdata/broken-fetches-fill-the-disk-and-stop-a-rejoin` stages it on real nodes.
