# After a restart, Redis `WAIT` reported copies of this node's writes that no other depot had

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A Redis client that sent `WAIT` to a node that had restarted with a backlog.

## How it showed

`WAIT 2` answered 2 at once, while the other depots had none of the node's 10,000 writes.

## The cause

It waited for the present writer's last change, and every start draws a new writer.

## The fix

`Store.AllWrites` gives the node's epoch, the last change of each of this disk's writers, and what their writes rest on (see [the put that was half lost](put-confirmed-on-two-disks-is-half-lost.md)). A depot counts only when it has all of that. What earlier starts relied on is not kept, so all that the store held at its start stands in for it.

## What it cost

`WAIT` now waits for the backlog, and during a change of epoch for the other depots to swap.

## The test

`TestACopyMustHaveWhatAnEarlierStartsWriteRestsOn` in `internal/daemon/node`, `TestAPutRestsOnWhatItsDepotWroteBeforeARestart` in `internal/storage/store`, and `TestADepotCountsOnlyWithAllThatAWriteRestsOn` in `internal/protocol/copies`.

A review found that `WAIT` shared [a fault of `?copies=`](copy-is-counted-while-the-write-waits-there.md), which is fixed too.
It also added `TestAllWritesStillHasWhatTheyRestOnAfterARestart`, since no test failed without that part.
