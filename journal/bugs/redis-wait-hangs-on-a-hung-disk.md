# On a hung disk, Redis WAIT is never answered, whatever its timeout

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: R5, WAIT ends at its timeout, and waits a minute at most.

Expected: `WAIT 1 100` answers in about 100 ms, as reads with Tideline-After do within their wait.
Got: no answer after 20 s.

With --control the disk does not hang. It needs root, loop devices and fsfreeze.

## The cause

internal/daemon/node/copies.go. countCopies goes through the loop, which the hung disk has stopped, and has no timer of
its own. hung-disk-hangs-requests-for-other-depots-zones is the same flaw in other calls.

## The fix

It passes [the gate of every wait for the loop](hung-disk-hangs-requests-for-other-depots-zones.md). So it is answered once the disk has been hung for ten seconds, if that is later than its own timeout.

## The test

`TestAWaitEndsIfTheDiskHangsAfterTheLoopHasTakenItUp`, in `internal/daemon/node`.
`lab/bugs/testdata/redis-wait-hangs-on-a-hung-disk` stages it on real nodes.
