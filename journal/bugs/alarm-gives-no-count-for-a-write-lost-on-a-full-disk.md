# After damage to a full and failing disk, the alarm says that writes may be lost, and does not count the one that is

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a disk that fills and fails, several power cuts, and damage to both copies of its last write before that has left. Every depot has the alarm, and only its count is missing. It has shown in one simulated history.

**Found by:** history 3620 at `43916a1f`. The kind and rank are model-labelled.

## How it showed

A cut-off depot acknowledged its writer's fourth change, and its next append failed. It restarted several times on a full disk, and damage then reached both files of that part of the log.
The swarm converged without that write. The alarm counted none, and said that there may be more. The simulator's check of D8 wants one.

## The cause

The process stopped before a superblock had told of that write. Each later start found its overlay damaged, and saved a superblock to say so before it had read the log. The tables of its repair then took the last room.
A start with a sound overlay had the same gap: it left the save to its first checkpoint, which fails before that if it cannot begin a segment.

An earlier trace had blamed a save in the run that made the write. A log of every save showed that there was none.

## The fix

A start's first superblock tells of the writes in the log. It is saved before the checkpoint, and one that must precede the replay looks at the log first.
Saving after the replay alone was tried first, and the history still failed. With both, it passes on the same course.

## What it cost

One small save, at a start that follows a crash within 2 s of a write. A start with a damaged overlay reads the open segment of its log twice.

## The test

`TestThoseWritesAreCountedThoughARepairTookTheLastRoom` and `TestThoseWritesAreCountedThoughTheStartCouldNotBeginASegment`, in `internal/storage/store`.
