# If the first call that meets a hung disk is a read, every write hangs with no answer, and the node says that all is well

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. At a cut-off or quiet depot whose disk hangs, a write that first has to read its document blocks all other writes with no 503 and no alarm, since only calls on the log are timed.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D13, "If a disk hangs, writes get 503 after ten seconds, and the status has an alarm. Those that were being logged just then wait"
  (docs/formats/rules-swarm.md#other-faults). O1, the alarm `disk_failed`.
What a user does: a depot is cut off, or its swarm is quiet. Its disk stops answering, reads and writes alike, between two writes. A client patches a
  document that is not in memory. Other clients then put new keys.
Expected: those get 503 after ten seconds, and the status has `disk_failed`.
Got: no answer in 45 s. The status has no alarm, and /healthz and /readyz say 200. It lasts until a peer's change or the five-minute checkpoint meets the disk.

## The cause

only the log and the scratch files are timed (timedDisk, internal/storage/store/hung.go). The group's leader reads its document from the snapshot or
  a table, which are opened on the plain disk (Open, open.go), while it holds commitMu (Store.commit, commit.go). So no later write reaches the log,
  no timed call is ever overdue, and Store.RefuseWaiting turns nobody away.
Shown in 2 runs of 2. With --control the first write is to a document that is in memory, and the others get 503. It needs strace.

## The fix

Reads of snapshots and tables are timed too. One counts as hung only if a group of writes has been held for as long, since a background job may be starved in the midst of a read. Each read of a file costs a lock and a map's entry, twice.

## The test

`TestAWriteThatHangsInAReadTurnsOthersAway`, in `internal/storage/store`.
`lab/bugs/testdata/hung-read-holds-every-write-with-no-alarm` stages it on real nodes.
