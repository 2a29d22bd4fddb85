# A return whose backlogs leave in a hundred small runs can miss the minute

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It has shown in one simulated history, of 13 depots, with runs of about five changes each. A real run has up to 32 MiB. The history ends before its audit.

**Found by:** seed 1 of `TestFleetHistories` at `2c750294`. The kind and rank are model-labelled.

## How it showed

A minute after the faults ended, several depots still lacked changes that two returners had offered for 44 s. Three were fetching an epoch that had been committed 7 s before.

## The cause

The two returners took 15 and 21 s to reach the newest epoch. Both held some 600 changes of two writers, and packed those in different runs, one in each job of about 0.3 s.
One of them needed 34 s for its 112 runs. It served the writers in a fixed order, so the second mostly waited for the first. The other packed only ten runs of that writer.

An epoch then came, 53 s after the faults ended. Three depots could not fold its cut, and the first of them took 10 s to fetch it.

This is akin to [the depot that takes all its runs from one neighbour](return-waits-40-s-before-its-homecoming.md).

## The fix

A job that has handled under 64 KiB goes on to each writer's next run, up to eight times. That holds for packing and for ingesting.

To keep the history the same, the fix was switched on as its faults end, at `507aa630`. With packing alone, the backlogs were on offer in 3 and 10 s, and the history still failed: each receiver ingested one run of a writer in a job.
With both, the last depot has that backlog 45 s after the faults end, and the history passes. The new disk among them still takes 33 s over its snapshot, which is not mended.

## What it cost

A small run may wait for the seven after it, or for one large one. A writer whose backlog is one run, as with each of 600 in an ordinary return, takes the same scans, jobs and tables as before.

## The test

`TestABacklogInManySmallRunsIsPackedInFewJobs` and `TestABacklogInManySmallRunsIsIngestedInFewJobs`, in `internal/protocol/relay`.
