# One passing error kept the change feeds out of use until the disk took writes again

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A node whose disk was full or read-only, and whose feeds' database then met an error that is not damage, such as a want of file descriptors.

**Found by:** a tester, by reading the fix for [a large feed on a read-only disk](failing-disk-keeps-a-large-feed-from-catching-up.md). A test that injects the error then showed it.

## How it showed

The database kept its first error, and was not opened again.

## The cause

A database that is forked off its disk was opened again only after damage, or once the disk took writes. Before that fix, free space was enough, so only a full disk had this fault.

## The fix

A fork that has failed is forked again, at most every 10 s, unless it failed for want of memory.

## What it cost

Nothing.

## The test

`TestFeedsOutliveAPassingErrorOnADiskThatTakesNoWrites` in `internal/daemon/derived`.
