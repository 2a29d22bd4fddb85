# A depot is counted as a copy of writes that its repair has just dropped

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It can happen if a handover, `?copies=` or `WAIT` asks a depot just as that one drops a damaged overlay, and the asker's disk is then given up before the other has fetched the writes again.

## How it showed

A review of the fix for [handover-counts-a-depot-under-repair](handover-counts-a-depot-under-repair.md) put the repair between a question and its answer. The handover counted two copies, and the other depot no longer had the write. With no repair in between it rightly counted one. The test chooses that order by hand; it has not been seen on real nodes.

## The cause

`Copies.answer` compares clocks on the loop. A job then syncs the log and asks whether the disk is damaged. `Store.DropDamage` lowers the clock and ends the damage, so both checks pass if it runs between them. The window is not only an instant: the sync waits for a lock that the repair holds throughout.

## The fix

The store counts the start and the end of each repair that may lower its clock. A depot reads that count before it compares clocks, and again after the sync. If it has moved, the depot answers nothing and looks at the question afresh.

Comparing the clocks a second time would not have been enough. The repair may have fetched the writes again by then, and those are not yet synced.

A review went through each order of the repair, the comparison and the sync, and found none that counts the depot.

## What it cost

One more sync for a question that meets a repair.

## The test

`TestADepotIsNoCopyOfWhatItsRepairHasJustDropped` in `internal/replica`, and `TestAChangeThatWasDroppedAndFetchedAgainIsSyncedAgain` in `internal/protocol/copies`.
