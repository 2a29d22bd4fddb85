# A restart forgot that the clock was 6 to 30 s off, so a depot freed its own live hold

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took such a clock, and a restart while its depot was cut off. No release had it.

**Found by:** a tester of the fixes to clocks, on real nodes.

## How it showed

A depot that was 20 s fast granted a hold for 19 s while it was cut off, restarted, and granted the key again at once.

## The cause

It came from [the fix for small errors](clock-under-30-s-slow-loses-a-ttl-write.md). The time that a node remembered at its start was used only if its clock was over 30 s from it.

## The fix

It goes on by the time that it went by, unless its clock has moved meanwhile. [After a reboot](clock-that-nobody-can-check-ends-a-ttl-early.md) it cannot.

## What it cost

Nothing.

## The test

`TestARestartRemembersThatTheClockIsSomeSecondsWrong` in `internal/replica`.
