# While a depot's disk fails to open files, its change feed answers 500 `internal`, though reads and scans go on

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D13 and Z4 (docs/api.md#errors): a failing disk is 503 `disk_failed`, and reads go on. 500 is for a fault of the node's own.

What a user does: follows a feed at a depot whose disk answers EIO to open for a few seconds, and starts another.
Expected: 200, or 503.
Got: 500 "the node failed; its log says why".

With --control the disk is sound.

## The cause

the error of the feed's database is passed up unclassified (internal/daemon/derived/database.go).

## The fix

EIO is `disk_failed`, whichever request meets it.

## The test

`TestAFileThatWillNotOpenIsTheDisksFault`, in `internal/replica/front`.
`lab/bugs/testdata/feed-answers-500-on-a-failing-disk` stages it on real nodes.
