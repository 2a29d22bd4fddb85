# After heavy damage to one disk, a stalled ballot can be rescued too late for the minute

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It has shown in one simulated history of five depots, all of which were current and had the same changes in time. The history ends before its audit.

**Found by:** history 7257 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

Two depots could not fold the cut of a ballot. All were current 32 s after the faults ended, but the ballot was rescued only at 55 s. Its epoch had one accept when the minute ended.

## The cause

It was a regression. An owner used to fold its cut as it chose it, so one node always could. Once it [kept its draft back](writes-that-follow-a-ballot-on-a-thin-uplink-hold-up-every-epoch.md), the writes of that wait could join changes on both sides of the cut.
Here that happened at the owner and at three others, and the only depot that could fold it stopped. The ballot then had to time out, at a depot whose last measure of a round trip was 2.3 s, which took 27 s.

## The fix

An owner takes the view for its fold when it chooses the cut, and keeps that until it folds or the ballot ends.

## What it cost

The owner's memtables of that moment stay in memory during the wait, as they do during a fold. Nothing more is sent, whatever the number of writers.

## The test

`TestAnOwnerCanFoldTheDraftThatItHasKeptBack` in `internal/replica`. The history passes with the fix, which proves little, since that changes its course.
