# On a disk that has turned read-only, a large change feed never catches up

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A disk that refused writes though it had free space, and a feed that took over 10 s to compare with its documents.

**Found by:** a tester of the clients and connectors, on real nodes, at `6b3581b`.

## How it showed

The disk turned read-only just after a write. The feed gave empty pages with `"more": true` for as long as the fault lasted, and never gave that write.

## The cause

While the disk takes no writes, the feeds' database is kept in memory. Every 10 s it was closed, to try the disk again, if there was free space. Each opening has every feed compare its rows with the documents from the first key.

## The fix

The node first writes and syncs a small file there, and closes the database only if that works.

## What it cost

One attempt at a small file each second, while the fault lasts.

## The test

`TestFeedsStayOpenOnADiskThatHasRoomAndTakesNoWrites` in `internal/daemon/derived`, and `lab/bugs/testdata/failing-disk-keeps-a-large-feed-from-catching-up` (at `ad775b05`).
