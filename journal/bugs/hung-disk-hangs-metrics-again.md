# A bug that is filed as fixed is back: with a hung disk, /metrics does not answer (D13; journal/bugs/hung-disk-hangs-writes-status-and-metrics.md)

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. A bug that is filed as fixed is back: 40 s after a disk hangs, /metrics does not answer in 5 s.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed



## The cause

`figures` in internal/daemon/node/hung.go waits a whole tick on each call.

One depot of three has its data on an ext4 image, which is frozen (fsfreeze), so that every write to it blocks. That is how a dying or detached disk often looks.
A peer sends it one change, and three of its own clients write. Forty seconds later it is asked for its status and its metrics.

Right: both answer within 5 s, the status has an alarm, and a write that is sent now gets a 5xx within 10 s. --control does not freeze the disk, and expects only answers.

## The fix

A scrape makes five calls, and each waited a second before it looked at the disk. They now pass [the same gate](hung-disk-hangs-requests-for-other-depots-zones.md) as every other wait, which turns them away at once.

## The test

`TestAWaitEndsIfTheDiskHangsAfterTheLoopHasTakenItUp`, in `internal/daemon/node`.
`lab/bugs/testdata/hung-disk-hangs-metrics-again` stages it on real nodes.
