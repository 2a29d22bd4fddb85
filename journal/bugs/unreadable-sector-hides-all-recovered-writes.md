# One unreadable sector kept a whole file of recovered writes from being listed, with no alarm

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took damage twice at one depot: first to writes that were then given up and found again, and then to the file that held those until they could be listed.

**Found by:** the simulator, in history 6141 at `0ff9444`.

## How it showed

A `.given-up` file with one bad sector stayed on the disk for good. None of its writes reached the quarantine, and no alarm named it.

## The cause

A file that the disk refuses to read is kept, since the error may pass. The node took that for a reason to do nothing at all with it.

## The fix

The node raises an alarm, lists what it could read, and keeps the file for the rest.

## What it cost

If the sector is read later, a key whose writes lay on both sides of it gets a second entry. While the sector stays bad the file stays too. So once the alarm has named the file, the simulator lets the sector be read, and then requires that all of it is listed and that the file goes.

## The test

`TestAnUnreadableSectorAmongGivenUpWritesIsAnAlarmAndCostsOnlyItsOwn` in `internal/storage/store`.
