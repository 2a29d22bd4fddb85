# `status --wait` counted a disk that had since been lost, so replacing a second disk lost writes that only it had

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who gave up a disk by the runbook soon after another disk was lost, while a third depot was still catching up.

## How it showed

Of three depots, one was away while another took 200 writes, which reached the third. The third's disk was then lost, and the first came back over a link of 2 Mbit/s.
At the writer, `status --wait` returned in 0.3 s with `only here: nothing`. When it was then stopped, the one depot left had none of the 200. It was the same if an epoch held the writes.

## The cause

The status goes by what other depots once said. A change stayed shared for good once a neighbour had reported it, and so did all that was in an epoch with more than one voter.
A neighbour also reports a change when it has logged it, which is up to a second before it syncs. And the word of a list's other holder stood until that depot was seen to be out of touch.

## The fix

Once the status looks safe, `status --wait` has the node ask afresh (`GET /v1/status?confirm=true`). The node forgets what its lists' other holders have said, and waits until they say it again.
It then asks, as `?copies=2` does, for one depot that has its epoch and all of its changes, and has synced them. The same steps now wait 18 s, and all 200 writes survive.

## What it cost

`status --wait` takes two more round trips, and an fsync at a few neighbours. The status has one more parameter and one more field. A plain status and the metric still go by what was last said.

## The test

`TestAHandoverDoesNotCountADiskThatHasGone` in `internal/daemon/node`, `TestAConfirmationDoesNotGoByAKeepersOldWord` in `internal/daemon/superseded`, and `TestStatusWaitsUntilNothingExistsOnlyThere` in `internal/cli`.

## The review

The fresh question still [counted a depot under repair](handover-counts-a-depot-under-repair.md). That the plain count understates is [a bug of its own](unshared-count-trusts-a-disk-that-has-gone.md).
