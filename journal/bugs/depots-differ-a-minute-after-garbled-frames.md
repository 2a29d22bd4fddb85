# A minute after faults that garbled frames, some depots still held different changes

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It has shown in one simulated history, with ten voters. The history ends before its audit.

**Found by:** history 5743 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

Depots that were current on one epoch had different clocks, and a ballot had its promises and no accept.

## The cause

The garbled frames had no lasting part in it. The first draft after the heal came at 20 s, and every depot failed to fold it, [the owner too](stalled-ballot-is-rescued-late-after-damage.md). Its rescue was committed at 35 s.
The history's timer then made an epoch every 10 s. Depots were still listing superseded values and closing totals, so their clocks were never all equal when the check looked. That last part is by reading the story.

## The fix

That of the other bug. Whether the rest alone can outlast the minute was not shown.

## The test

`TestAnOwnerCanFoldTheDraftThatItHasKeptBack` in `internal/replica`. The history passes with the fix, which proves little, since that changes its course.
