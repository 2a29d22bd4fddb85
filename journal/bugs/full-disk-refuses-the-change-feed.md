# On a full disk, a large change feed gets 507, and then so does a small one

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** On a full disk, change feeds stopped after about 400,000 documents between them, until there was room again.

## How it showed
With 600,000 documents the feed gave about 420,000, and then 507. A new feed of 150 documents then got 507 too.

## The cause
A feed stores a row for each document before it serves it, and on a full disk all feeds share 64 MiB of memory for those.

## The fix

Once that memory is spent, a feed with much to record bypasses its rows (`derived/bypass.go`). It keeps a view open, and each client walks the rows and the documents for itself, with its place in its cursor. Only the keys that change meanwhile get rows, from a further 32 MiB.
When there is room, the other rows are worked out from the view that was kept, without waiting for a client. So a cursor outlasts a rejoin that begins before that is over.

A first version kept no view, and relied on hearing of every change until the rows were made. A node whose disk has been full usually rejoins at once, and that would have ended the cursors.

## What it cost

A client that was served in this way is given those documents a second time once there is room, and gets empty pages while the rows are made. The view keeps its memtables and its snapshot until then.
Its cursor gets 410 if the node stops before that, which is [a bug of its own](feed-cursor-from-a-failing-disk-dies-at-restart.md), or if the node changes its epoch or loses track of changes while the disk is still full. Such a client used to get 507.
A feed still answers 507 if some 200,000 documents change while the disk is full. The node takes no writes then, so they would have to expire.

## The test

`TestFeedsOfAnySizeAreServedOnAFullDisk` and `TestACursorThatNoRowBearsOutIsRefusedAfterARestart` in `internal/daemon/derived`.

## The review

A review had five clients read a feed at random while the disk filled and emptied, with deadlines, epochs, missed changes, reopenings and restarts, and with a bypass on every full disk. In 2,300 comparisons no copy had a gap. It raised the format's version to 2, since an earlier build would have honoured a bypass's cursors.
