# A copy of a running node's folder, written back over that folder, was not seen to be a copy

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a copy made since the node last started, put back in place with `cp` or `rsync`, at a swarm's only voter or beside a laggard.

## How it showed
On a real node, the folder was copied while the node ran. The node then compacted and was stopped, and the copy was put back with its `origin` written over the present one. The node took itself for the original, and made a second epoch 2.

## The cause
The file `origin` shows a copy by holding its own inode's identity, and was made anew only at a start. A copy from the same run holds the same bytes. `cp` writes those into the same inode, and `rsync` does not touch the file at all.

## The fix
The file is made anew at each epoch too, and at most every 10 s while changes come. An older copy then names an inode that is gone.
A copy from the last 10 s before the node stopped can still pass, and is then like [a whole disk that is put back](sole-voter-on-an-old-copy-still-forks.md).

## What it cost
A busy node writes and syncs one small file every 10 s.

## The test
`TestTheFolderIsMarkedAnewAsItChanges` in `internal/replica`, with `TestAFolderShowsWhetherItIsACopy` in `internal/daemon/node`.
