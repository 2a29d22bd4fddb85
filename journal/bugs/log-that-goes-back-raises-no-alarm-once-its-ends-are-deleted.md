# Writes that both files of the log have lost raise no alarm, if both `ends` files are deleted too

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only if a stopped node's log and its mirror are both put back to an earlier state, and `ends` and `ends.copy` are both deleted: the writes since then that no other depot has are gone, and no alarm counts them.

**Found by:** damaging a real node's folder by hand.

## How it showed

A node took five writes, and was killed four seconds later. Both files of its log were put back to what they had been before those writes, and both `ends` files were deleted.
`tideline verify` called the folder sound. The node started with no alarm, and answered 404 for the five. With one `ends` left, it counts them. So does 0.4.0, which has no such files.

## The cause

The end of the log [has left the superblocks](../762-the-end-of-the-log.md), which cannot go missing unnoticed. Each save of a superblock deleted the two `ends`, so a sound folder often had none, and a start could not tell that it should.

## The fix

The two files are never deleted, and the superblock notes that they exist before anything rests on them. A start, or `verify`, takes a missing one for damage, and the alarm names it.
Nothing is then left to count the writes by, just as in 0.4.0 if both superblocks are deleted. That release keeps the note, and leaves the files alone.

With the files always there, the tests that harm each file of a folder reached them for the first time. They showed that another folder's passed unnoticed, as did one of a later version. Both are mended.

## What it cost

Two small files are written at each start, and read at each save of a superblock.

## The test

`TestARecordOfTheEndThatHasGoneIsDamage` in `internal/storage/store`, and `lab/bugs/testdata/log-that-goes-back-raises-no-alarm-once-its-ends-are-deleted/run` on a real node.
