# `tideline_changes_unshared` and a plain status leave out a write whose only other copy has been lost

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a write that has reached only depots which then lose their disks. Give up a disk only after `tideline status --wait`, which asks afresh.

## How it showed

Of three depots, one was cut off. A write reached the second, which then came back with an empty disk, out of reach. Five minutes later the writer had the only copy, and counted nothing as unshared. It was the same if an epoch held the write.

## The cause

A change stays shared once a neighbour has reported it, and so does all that is in an epoch with more than one voter. A neighbour also reports a change up to a second before it syncs it.

## The fix

The count now goes only by depots that are in touch. A change is shared while a present neighbour reports it, or has an epoch that holds it. Otherwise it counts, whichever start of the node made it, and however long ago.

A depot that is cut off cannot tell whether other disks still exist, so it counts all that it has ever written. That is true, but no use for an alert. So the old figure, of changes that have never been known to leave, stays beside it as `tideline_changes_unsent` and `unshared.unsent`.
The alert, the dashboard, the console and the alarm about writes that do not leave use that one. The checks from outside require it to count every write that never left, so they are as strict as before.

No count can be right in the seconds that a node needs to notice that a neighbour has gone. `status --wait` [asks afresh](handover-counts-a-disk-that-has-gone.md), and is what the runbooks use.

A review read the count for neighbours that are joining, or on another epoch, and found nothing.

## What it cost

One more metric and one more field in the status. `tideline_changes_unshared` is large at any depot that is cut off, and for a moment at the first to take a new epoch. A node that is stopped while cut off always warns that its disk should be kept.

## The test

`TestTheLastCopyOfAWriteCountsAsUnshared` in `internal/replica`.
