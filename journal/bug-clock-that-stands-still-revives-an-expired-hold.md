# A hold that expired while its depot was off comes back if that depot's clock stood still meanwhile

**Status:** given up

**Rank:** 3, wrong answer

**Exposed:** It takes a hold that a depot grants after it has started cut off, and a second power cut before it has met anybody, through which its clock stands still, or is reset for the second time. The hold lasts for up to one more `ttl`. Nothing is lost.

**Found by:** a developer, by reading.

## How it showed

C restarted cut off with a right clock, and granted a hold for two hours. It was off for three, and its clock did not count them. When it met the others, the hold showed with two hours to run.

## The cause

C finds that its clock is three hours slow. It has been off twice, and cannot tell in which stop it lost them. It takes it to have been the first, and puts the deadline off.

## The fix

None is possible. If the first stop was the long one, the hold is live and must show, as `TestASlowClockDoesNotShortenATimeToLive` requires. The depots see the same in both histories. To keep a hold for too long is the safer mistake.
It is [fixed where the clock shows a difference](bug-expired-hold-comes-back-after-a-reset-clock.md) between the two stops.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/clock-that-stands-still-revives-an-expired-hold`, which is expected to fail.
