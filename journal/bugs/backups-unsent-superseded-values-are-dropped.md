# Superseded values that only a backup has are dropped if it is restored at another depot

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a depot that was backed up between withdrawing superseded values and copying them, that then lost its disk, and whose backup or folder was started under another name.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

A depot returned on a thin uplink, and withdrew 50 beaten values into its list, whose copying waited behind the backlog. It was cut off again, backed up, and lost its disk. The backup was restored at another depot. The backlog landed, but the 50 values were listed nowhere, and there was no alarm.

## The cause

The backup had the values, but said that its copy went only as far as what had been sent to the keepers. The owner had fetched that much from them, so it never read this copy, and dropped the word of it. A data folder that was started under another name did the same.

## The fix

The values that have not been sent become an edition of their own, under a new id (`List.splitUnsent`). No owner can think that it has that one, so it fetches it. A higher serial number would not have done: an owner on an old disk may have given those numbers to other values.

## What it cost

Such values are in the backup twice. When it is restored at another depot, their owner's reads are stale until it has fetched them.

## The test

`TestValuesThatWereNeverCopiedReachTheirOwnerFromAnotherDepot` in `internal/daemon/node`.
