# `status --wait` counted a depot whose snapshot had been destroyed, and which was fetching it from the very disk to be given up

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who gave up a disk by the runbook while the only other depot with its epoch was repairing damage.

## How it showed

Of two depots, one lost the packs of its snapshot, and was fetching them again over a slow link. The other asked for a copy of all that it held, and counted two.

## The cause

A depot answered by the number of its epoch and by its clock. Damage changes neither.

## The fix

A depot that knows its snapshot or its overlay to be damaged does not answer. Damage that it has yet to find is found by its scrub, as before.

## What it cost

Such a depot does not count toward `?copies=` or `WAIT` either, until it is repaired.

## The test

`TestADepotThatIsFetchingItsSnapshotAgainIsNoCopyOfIt` in `internal/replica`.

A review found that a repair which ends between a question and its answer gets past this check: see [copy-is-counted-as-a-repair-drops-it](copy-is-counted-as-a-repair-drops-it.md).
