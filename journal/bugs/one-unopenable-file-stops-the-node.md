# One file that would not open kept a node from starting

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took damage to one file's inode.

## How it showed
For 10 of 12 files the store did not open, and for the other two it refused every write. Deleting the same file did no such harm.

## The cause
Only an error from reading counted as damage, and not one from opening.

## The fix
EIO, EUCLEAN and EBADMSG now count as damage from either. Such a file often cannot be deleted or replaced, so it is passed over when old files go, and one superblock does if the other is in that state.
If the file that cannot be replaced is `overlay/tables`, the node starts and serves reads, but takes no writes until `fsck` has been run.

## What it cost
Nothing.

## The test
`TestAFileThatWillNotOpenIsDamageLikeAnyOther`, in `internal/storage/store`.
