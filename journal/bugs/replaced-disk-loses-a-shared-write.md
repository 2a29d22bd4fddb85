# A write that was confirmed on three disks was lost with one, because a beaten value was withdrawn before its list was copied

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Any depot that had lost a race on a field, and whose disk went within a minute of the next epoch or during an outage after it.

## How it showed

A write was answered with `copies: 3`, and showed as a conflict on all three nodes. After an epoch, and one disk replaced by the runbook, no node listed it.

## The cause

A depot had the others forget a value as soon as it was in its own list. The list was copied on a timer of its own, and nothing waited for that, or counted what the copy lacked.

## The fix

The order is now list, copy, withdraw. A withdrawal waits until the keeper has the list, and until this node has written where it is.

A sift does not wait, since the backlog would wait with it: in a trial that held an unrelated write up for 37 s. Instead it takes only changes that were never sent to anyone.
Their values count as unshared until the list is copied, which happens just after the backlog has left. `?copies=` for such a change waits for the list too.

The simulator no longer counts a value that is listed on one disk alone, if another disk once had it. Without the wait, 7 of its first 116 histories fail.

## What it cost

Each step of a withdrawal takes a round trip to the keeper and one small write more. Conflicts stay on every node while their depot can reach no other.
With 20,000 beaten values (4 MB) and an uplink of 1 Mbit/s, an unrelated write still arrived after 0.6 s, and `status --wait` returned after 39 s.
Changes that a depot sent before it noticed an outage, or to others in a region that was cut off together, are no longer sifted. Their beaten values travel, and are withdrawn later. That was not measured at full size.

## The test

`TestABeatenValueStaysEverywhereUntilItsListIsCopied` in `internal/daemon/node`, `TestASiftLeavesValuesThatHaveBeenSent` in `internal/storage/store`, and `TestASmallSwarmWithdrawsOnlyLongValuesBeforeTheyTravel` in `internal/replica`.

A review saw the first two tests fail with the key lines undone, and read the ways in which a change can leave before a sift. A backup or a copy of the disk does not count as leaving; such a value counts as unshared until its list is copied.

That fix let [a sift bring back an overwritten value](sift-brings-back-an-overwritten-value.md), which is fixed too.
