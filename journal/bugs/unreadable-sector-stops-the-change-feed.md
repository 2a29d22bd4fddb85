# One unreadable sector stopped the change feed for good, with no alarm

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took one bad sector under `derived/`.

## How it showed
Every request for the feed got 503, and the status had no alarm.

## The cause
An I/O error was taken for a full disk, so the same files were opened again and again.

## The fix
A refused read is damage, so the files are deleted and built again, with an alarm. The file is read once more first, so that a single failed read does not cost clients their cursors.

## What it cost
An error that lasts through both reads and then passes costs the cursors, and no document.

## The test
`TestAFeedIsBuiltAgainIfTheDiskWillNotReadIt`, in `internal/daemon/derived`.
