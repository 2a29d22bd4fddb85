# A depot is counted as a copy of writes that its repair has just dropped

**Status:** open

**Rank:** 1, lost data

**Exposed:** It can happen if a handover, `?copies=` or `WAIT` asks a depot just as that one drops a damaged overlay, and the asker's disk is then given up before the other has fetched the writes again.

## How it showed

A review of the fix for [handover-counts-a-depot-under-repair](bug-handover-counts-a-depot-under-repair.md) put the repair between a question and its answer. The handover counted two copies, and the other depot no longer had the write. With no repair in between it rightly counted one. The test chooses that order by hand; it has not been seen on real nodes.

## The cause

`Copies.answer` compares clocks on the loop. A job then syncs the log and asks whether the disk is damaged. `Store.DropDamage` lowers the clock and ends the damage, so both checks pass if it runs between them. The window is not only an instant: the sync waits for a lock that the repair holds throughout.

## The fix

None has been tried. What is left to try: when the job is done, compare the clocks again before answering, and put back the questions that no longer pass. Changes fetched again by then are not yet synced, so `makeSureOfDisk` should also fail while the store is behind for a repair.

## What it cost

Nothing so far.

## The test

It has none in the ordinary suite. The reproduction is `lab/bugs/testdata/copy-is-counted-as-a-repair-drops-it`.
