# Keeping every cut

**Status:** every cut is still kept, but [old ones have left the manifest](880-sealing-old-cuts.md).

**Summary:** the [past cuts](190-short-sums.md) grow by 16 MB a year with 600 busy writers. We meant to thin them, and found no way that is exact for a depot which has been away for any length of time. So they stay, and we took them off the paths that run often.

## What they cost after a year

| | Before | Now |
|---|---|---|
| each checkpoint, and each intake of runs | 32 MB written, in the two superblocks | none |
| a homecoming's outline, from a folder to the leader | 16 MB, or 10 s of an uplink | none: the leader works them out |
| adding a cut, and looking up a recent one | 38 ms | 6 ms (`BenchmarkAnEpochAfterAYearOfCuts`) |
| each manifest in memory, each backup, each empty disk's fetch; each index | 16 MB; 32 | the same |

## Why they are not thinned

The merge asks one thing of an old cut: whether a total that one sighting read is in the sum that another saw.

| Option | What goes wrong |
|---|---|
| Answer with the next cut that was kept | Two sightings in an untouched document would unite differently on the day that their cut went |
| Also keep each cut that some document still asks about | That is exact for the snapshot, if such documents are unsettled and every fold lists their cuts. But a depot that returns from before the horizon brings new questions. Its deletes could list increments needlessly, and its retry could pass for a copy of increments that it never had |
| Keep all since the oldest epoch that a member may be on | A fold does not know of leaves, backups or removed depots |

The second is the one to build if the size comes to matter, with a horizon of a year or more. It needs nothing from today's format, so it can wait for a later one.

## What went wrong

The superblock's manifest stands in when the snapshot will not open. Without its cuts it hashed to another name, so such a node took every successor for a fork. We had searched for uses of the cuts, and missed one of the hash.
Simulated history 60 found it. That manifest now carries its epoch's name, and the test is `TestTheSuperblockDoesNotRepeatThePastCuts`.
