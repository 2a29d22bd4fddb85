# Writes that both files of the log have lost raise no alarm, if both `ends` files are deleted too

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Only if a stopped node's log and its mirror are both put back to an earlier state, and `ends` and `ends.copy` are both deleted: the writes since then that no other depot has are gone, and no alarm counts them.

**Found by:** damaging a real node's folder by hand.

## How it showed

A node took five writes, and was killed four seconds later. Both files of its log were put back to what they had been before those writes, and both `ends` files were deleted.
`tideline verify` called the folder sound. The node started with no alarm, and answered 404 for the five. With one `ends` left, it counts them. So does 0.4.0, which has no such files.

## The cause

The end of the log [has left the superblocks](../762-the-end-of-the-log.md), which cannot go missing unnoticed. Each save of a superblock deletes the two `ends`, so a sound folder often has none, and a start cannot tell that it should.

## The fix

None has been built. Each save of a superblock could write the pair afresh, and the superblock could say so. A start would then take a missing pair for damage, though it still could not count the writes.
That must allow for a superblock that 0.4.0 has saved, and for a crash between the two saves. It changes what the simulator's disks are asked to do, and so redraws its histories.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/log-that-goes-back-raises-no-alarm-once-its-ends-are-deleted/run`, which is expected to fail. It needs one node, and about 15 s.
