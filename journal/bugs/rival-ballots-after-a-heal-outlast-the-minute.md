# On slow links, rival ballots and two epochs in a row can keep a depot stale past the minute

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes slow links, several depots that are all asked to compact as an outage ends, and a voter that needs to be counted again. It has shown in one simulated history, where all four depots had every write in time. The history ends before its audit.

**Found by:** history 2233 at `d7dba66f`. The kind and rank are model-labelled.

## How it showed

A minute after the faults ended, all had the same epoch and the same changes, but one depot was still `rejoining`, and its vote did not count.

## The cause

It was a regression. An owner [keeps its draft back until the cut has left](writes-that-follow-a-ballot-on-a-thin-uplink-hold-up-every-epoch.md), and its ballot was quiet meanwhile.
A trace showed the first owner waiting for 7.6 s, on round trips of 1.3 s, where 6 s of silence let a rival in. The rival's ballot was outbid in the same way. That cost 18 s, and under steady writes nothing bounded it.

## The fix

The owner signals progress for as long as a cut needs on a healthy link, and only then goes quiet. That about doubles the wait that a ballot survives. A cut that takes longer still is outbid, as is meant.

The first version went by the owner's measured round trips alone. A choked uplink stretches those to 5 s, so it signalled for 24 s, and `TestABacklogThatTwoDepotsShareOnThinUplinksHoldsUpNobodysEpoch` failed. It now stops after 5 s.

## What it cost

A depot with a backlog on a thin uplink keeps others' ballots away for up to 5 s longer, once. The signal is the one that a fold sends, twice a second: with 600 writers a cut waits about 1.2 s, so that is two more in an epoch.

## The test

`TestABallotWhoseCutIsLeavingIsOutbidOnlyAfterAHealthyWait` in `internal/protocol/compact`. The history passes with the fix, which proves little, since that changes its course.
