# A retry by filter could write an older quarantined value over a newer one

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen to anyone who retried in bulk when two depots had edited one field of a deleted document.

## How it showed

After `quarantine retry --reason deleted`, two documents of 1,002 had the older of two values, and the newer was listed nowhere.

## The cause

Whole entries were retried in the order of their last edits, one page at a time, and each retry replaced what the one before had written. No order of whole entries is right when each has one later field.

## The fix

A retry notes in its `Settle` the time of each of its values. A retry in bulk leaves out a field that has had a later value retried, and a set keeps the retried increments that it had not seen. So the order does not matter, nor do pages, interruptions or separate commands.
The console asks for the same with `?bulk=true` when several entries are ticked. Superseded values are one field each, so for them a page now ends only with a key.

A retry of one entry by its id still writes all that the entry shows.

A review found that [an entry which arrived later still erased a newer value](bulk-retry-erases-a-value-retried-earlier.md), and mended that. It added a test of the pages of superseded values, which held.

## What it cost

A note of about 15 bytes and its path for each field, kept with the retry's mark. Each retry lays out its key's quarantine once more.

## The test

`TestARetryInBulkLeavesEachFieldItsLatestValue` and `TestARetryInBulkYieldsToOneOfAnEarlierEpoch` in `internal/crdt`, and `TestARetryByFilterDoesNoHarm` in `internal/server/httpapi`.
