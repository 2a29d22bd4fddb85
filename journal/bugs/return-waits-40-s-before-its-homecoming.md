# A depot that fetches a backlog in many small runs takes all from one neighbour, and so can miss the minute

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It has shown in one simulated history, of four depots, with runs of a few changes each. A real run has up to 32 MiB. The history ends before its audit.

**Found by:** history 4540 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

The faults ended at 44 s, and the links were up within a second. Two depots rescued a ballot at 48 s. Nothing more was logged until one depot went offline at 87 s.
All four then offered their backlogs, and the homecoming had not committed when the minute ended.

## The cause

One of the two voters had a new disk, so nobody had a majority until that had joined. It spent those 42 s fetching runs of two to five changes.
A depot stays with the neighbour that gave it its last run. That one packed 143 runs in that time, one in each job of about 0.3 s. The two others packed one between them.

The new majority then called a homecoming, since the simulator calls one for any number of rows. That parked the last runs, which had already come.

## What was tried

[A sequel for each neighbour](damaged-depot-stays-stale-while-another-is-away.md) and [many answers in a job](many-small-shards-outlast-the-minute.md), switched on as its faults end, leave the history failing.

## The fix

[Small runs are packed several to a job](small-backlogs-of-a-fleet-outlast-the-minute.md), since it was the wait for each job that took the time. A depot still stays with one neighbour.
History 4540 has since been reshuffled, so this was checked on its reproduction: three neighbours with the same 240 small runs.

## The test

`TestABacklogInManySmallRunsIsPackedInFewJobs`, in `internal/protocol/relay`, is that reproduction.
