# A removed depot's successor, started from its backup, lists values that were settled since

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A depot that was started under a new name from a removed depot's backup, if that depot's list had both grown and had values settled after the backup.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

After a depot's backup, one of its values was discarded, one was written over, and it lost one more race. It was destroyed and removed, and the backup was started under a new name. The successor listed both settled values, and a retry by filter wrote one over a newer value.

## The cause

The successor took the backup's values into its own list. Its copy of the old list was short, so it filled that from a keeper. The records of leaving that came that way were stored in the copy, and never held against its own list.

## The fix

A record of leaving that enters a copy in that way now takes the value off the depot's own list too, by [the rule for all such records](restore-elsewhere-revives-a-closed-depots-settled-values.md). If the old list has a newer edition than the backup, the successor hears from that edition's keepers.

## What it cost

One more look-up for each record of leaving when a copy is filled.

## The test

`TestASuccessorFromABackupLeavesSettledValuesSettled`, in `internal/daemon/node/settled_test.go`.
