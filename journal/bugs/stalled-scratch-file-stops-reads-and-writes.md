# One stalled write to a scratch file stops all reads and writes, and the disk is not reported as hung

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It can happen at a depot that holds more undecided conditional writes than fit its memory for them, as after a long outage, if its disk then blocks instead of failing.

## How it showed

A review of the code suspected it. In a test, a store with 64 KiB for undecided transactions took 1,000 claims from a peer, and one write to its scratch file was held up. A read of another key was still answered. A plain write of another key then got no answer, and neither did any read after it. The store did not call its disk hung.

## The cause

`spill.Pool` wrote its files while it held its one lock. Every write forks the replay in `Judge.ViewToWrite`, which needs that lock, and waits for it while holding the judge's own, which reads need. Only calls for the log were timed, so nobody was refused and no alarm was raised.

## The fix

The pool never holds its lock during a call to the disk. One goroutine at a time writes and closes its files, and the others go on without waiting for it.
The replay that readers wait for leaves that work to its forks, which have just judged the same transactions, unless the pool is over its budget by half.
Every call on a scratch file is timed as the log's are. So after ten seconds the node says that its disk has hung, and turns writers away.

Half of the simulator's depots now have a budget of 2 or 16 KiB, so their scratch files meet full disks, failed reads and writes, and power cuts. That showed that a failed read lost its cause on the way to the client, which it now keeps.
The simulator does not stall those files, since its loop cannot sleep behind a judgement.

## What it cost

The pool may be over its budget by half, and by whatever is judged while a write is stalled. Each page is copied once more on its way to the disk.
Readers still wait while the replay is built afresh, as at a start, or needs a page of the snapshot or of a scratch file that its fork did not leave in memory.

## The test

`TestAStalledScratchFileHoldsUpOnlyItsCaller` in `internal/storage/store`, and `TestAMapInAHurryLeavesTheDiskToOthers` in `internal/base/spill`.

A review saw each of those tests fail with its half of the fix undone. It added `TestManyCopiesChangeWhileTheDiskIsCalled`, in which six maps change shared leaves during every call to a disk that refuses some writes, and found nothing.
