# One write at a depot whose clock was ahead destroyed a live document everywhere

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a document with a `ttl`, and a write to it at a depot whose clock is ahead and has no witness.

## How it showed

A cut-off depot's clock leapt a year ahead. One increment emptied a manifest that had 30 days to live, and a claim replaced a final hold. Nothing was listed, and there was no alarm.

## The cause

The depot believed the leap, and its write ended the document for good. Nothing checked that against an agreed time.

## The fix

Such a write now takes nothing: see [a renewed document](returning-depot-erases-a-renewed-document.md). Its clearing is void for any reader or fold that finds the deadline still ahead, and the write over a minute in the future. A renewal that sees it void says so, or it would hold for every later deadline.
A claim falls in the first fold whose time is over a minute short of the deadline that it went by. A depot that knows the time now [fells it sooner](claim-from-a-fast-clock-displaces-a-live-hold.md).

A cut-off node whose clock leaps ahead raises an alarm and refuses to set deadlines. On Linux it tells a leap from a sleep, and goes on by the time that it remembers.

An epoch still goes by its voters' clocks, though [no longer by one alone](sole-voter-with-a-fast-clock-expires-live-documents.md).

A review found that plain writes hold. It recorded [the claim](claim-from-a-fast-clock-displaces-a-live-hold.md) and [the sole voter](sole-voter-with-a-fast-clock-expires-live-documents.md) as open bugs, and found [one that the new rule gave slow clocks](slow-clock-writes-into-a-cleared-document.md).

## What it cost

A cut-off node answers 503 to writes with a `ttl` after its clock leaps ahead, until the clock is mended or the link returns. Outside Linux, or in a virtual machine that was paused, a long sleep has that effect too.

## The test

`TestAFastClockClearsNothingAway`, `TestAnEpochOverturnsAClaimFromAFastClock` and `TestAnEpochTakesNothingBeforeItsOwnTimeHasPassedTheDeadline` in `internal/crdt`, and `TestADepotThatIsCutOffTellsALeapFromASleep` in `internal/replica`.
