# About three million claimed keys between two epochs took every node past 4 GiB, and again after each restart

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took millions of conditional writes to different keys with no epoch between them, as in a bulk load or a regional outage.

## How it showed

With four million bookings, three nodes held 3.3 GiB each, and every compaction killed all three.

## The cause

The replay kept about 500 bytes for each claimed key, most with pointers, and a fold built a second replay. Early compaction counted transactions and not keys.

## The fix

All of a replay is now one ordered map (`base/spill`), whose leaves go to checksummed scratch files beyond an eighth of the node's budget. A node's replays share that budget. A leaf that does not read back has the replay made again.
What the snapshot says of each key is a bounded cache. The list of keys whose verdicts changed is bounded too: past 400,000, watchers get `reset`. Early compaction counts keys.

Mapping a file into memory was considered and left: it has no checksums, and a bad sector would end the process.

A review read the scratch files' code for full and damaged disks, and found no wrong verdict. The bound holds for claims on many keys: those on one document [must still fit in memory whole](busy-document-must-fit-in-memory-after-a-restart.md).

## What it cost

The same four million bookings now peak at 716 MiB, and the compaction ends. About a twentieth of the replay stays in memory, and if the disk is full all that is new does.
Judging takes 15 times the processor: `BenchmarkReplayAfterASplit` went from 0.30 s to 4.6 s for 100,000 rival batches (medians of three alternate runs, on a quiet machine). So a large backlog of claims takes longer to converge, and a restart with one takes longer to answer.

## The test

`TestClaimedKeysTakeLittleOfAReplaysMemory` in `internal/crdt`, `TestUndecidedClaimsGoToDiskAndAreJudgedTheSame` in `internal/storage/store`, and the tests of `internal/base/spill`.
