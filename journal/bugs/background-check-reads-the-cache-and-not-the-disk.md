# The background check read the kernel's cache, so rot went unseen until a reboot

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It happened to any damage in a file whose pages were cached.

## How it showed
A block of a pack was zeroed on the device. Three rounds of the check raised no alarm.

## The cause
Only the logs were dropped from the cache before they were read.

## The fix
Each pack, table and small file is now dropped from the cache just before the check reads it. The superseded values are checked in the same way each hour, and the indexes and feeds every four hours.

## What it cost
The check now really reads the disk, and a client that needs a pack just then may wait for the disk too. This was not measured.

## The test
`TestTheScrubReadsPastTheCache`, in `internal/storage/store`.
