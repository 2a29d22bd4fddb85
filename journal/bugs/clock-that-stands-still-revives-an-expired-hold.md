# A hold that expired while its depot was off comes back if that depot's clock stood still meanwhile

**Status:** limit

**Rank:** 3, wrong answer

**Exposed:** It takes a hold that a depot grants after it has started cut off, and a second power cut before it has met anybody, through which its clock stands still, or is reset for the second time. The hold lasts for up to one more `ttl`. Nothing is lost.

**Found by:** a developer, by reading.

## How it showed

C restarted cut off with a right clock, and granted a hold for two hours. It was off for three, and its clock did not count them. When it met the others, the hold showed with two hours to run.

## The cause

C finds that its clock is three hours slow. It has been off twice, and cannot tell in which stop it lost them. It takes it to have been the first, and puts the deadline off.

## The fix

None is possible. If the first stop was the long one, the hold is live and must show, as `TestASlowClockDoesNotShortenATimeToLive` requires. The depots see the same in both histories. To keep a hold for too long is the safer mistake.
It is [fixed where the clock shows a difference](expired-hold-comes-back-after-a-reset-clock.md) between the two stops.

## The two histories

C is off, starts cut off, grants a hold for two hours, is off again, and then meets the others. Its clock stands still while it is off.

1. The first stop lasts three hours, and the second a minute. The hold is live.
2. The first lasts a minute, and the second three hours. The hold has expired.

C's disk, its clock and its uptime are the same in both, and nobody else saw it in between.

## A second look

No other witness was found. A file's times come from the same clock, and the others know only when they last heard C, which was before both stops.
The harm cannot be less than one `ttl`, since in the first history nearly all of it is owed; and a postponement never goes beyond a `ttl` from the present.
To hide the hold and list it would be right in the second history. But in the first it would grant the crane twice.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/clock-that-stands-still-revives-an-expired-hold`, which is expected to fail.
