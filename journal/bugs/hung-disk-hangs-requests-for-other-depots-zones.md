# At a depot whose disk hangs, requests for another depot's zone, and the lists kept aside, get no answer for as long as the hang lasts

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. At a depot with a hung disk, a forwarded write, ?at=home reads, /v1/homes, the lists kept aside and POST /v1/epochs are never answered, since their timeouts run on the stopped loop.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: H6, a forwarded request that has no answer in 10 s gets 504 (docs/homes.md#writing). D13, on a hung disk writes get 503 after ten seconds,
  but for those that were being logged (docs/formats/rules-swarm.md#other-faults). E5, a compaction answers 200 or 503 (docs/api.md).
What a user does: depot2's disk hangs (fsfreeze) while depot0 takes writes. A client of depot2 writes to depot0's zone. Once depot2 has raised
  `disk_failed`, others read with ?at=home&wait=1s, list the zones and the superseded and lapsed values, and ask for an epoch.
Expected: an answer or a refusal within about ten seconds, as a plain write gets.
Got: none of the six is answered in 30 s. Each keeps its connection until its client gives up.

## The cause

the loop logs peers' changes itself, and so stops with the disk. These requests wait for it in loop.Await (internal/daemon/loop/await.go), by way of
  await (internal/daemon/node/homes.go), or in Node.Compact. Their timeouts are kept by that same loop. Only `figures` (hung.go) asks Store.Hung.
Shown in 3 runs of 3. With --control the disk does not hang. It needs root, loop devices and fsfreeze.

## The fix

Every wait for the loop passes one gate, which is shut while the disk is hung and the loop stands still. A wait that the loop has already taken up looks at that gate each second. Four copies of the same wait became one.

## The test

`TestAWaitEndsIfTheDiskHangsAfterTheLoopHasTakenItUp`, in `internal/daemon/node`. The three tests of `figures` there now shut the gate, where they gave a function; with no earlier figures, they want an error at once, and not at the deadline.
`lab/bugs/testdata/hung-disk-hangs-requests-for-other-depots-zones` stages it on real nodes.
