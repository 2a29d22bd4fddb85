# A deadline that was set by a fast clock stays too late, even after that clock is mended

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that starts with its clock ahead, and a write with a `ttl` before it has heard its neighbours' time. The document lives longer by the clock's error, so a hold blocks others until you delete or renew it. Nothing is lost.

**Found by:** the check against the promises, on real nodes.

## How it showed

The check against the promises had excused every deadline that a wrong clock set. Without that allowance, the record of `clocks`, seed 542693, breaks P58. A node that had just started an hour ahead took a hold for one second.
It learnt the time within a moment, but the hold still showed, and was final, with an hour to run. That is lasting harm, against P45.

## The cause

A depot that finds that its clock was slow [puts its unsure deadlines off](bug-clock-that-stood-still-shortens-a-ttl.md). One that finds that it was fast did nothing.

## The fix

A depot that starts in touch now [hears the time before it answers](bug-restarted-fast-clock-grants-a-claim-on-a-live-hold.md), and so sets no such deadline.

One that started cut off writes each such deadline again, earlier by the least that its clock can have been ahead, just as it postpones those of a slow clock.

- It does so only once its machine's clock has been mended, and so agrees with the swarm's. Until then it may be the only one that is right, as after a power cut in which the others' clocks stood still.
- It leaves a deadline that somebody has replaced, and the new one loses to a renewal that is on its way.
- Whatever was written since, in trust of the later deadline, is listed as `expired` and not taken. The exception is what the same depot wrote by the same fast clock.

The first draft missed the writes of the last tenth of a second before the time was corrected. The store now notes the very change at which its time leapt.

## What it cost

The correction is a write, so it changes the version. A reader that had seen the later `expires` sees it move. Other depots' values that were due by the later deadline may be listed. The node goes over its deadlines every ten minutes until its clock is mended.

## The test

`TestADeadlineFromAFastClockIsBroughtForwardOnceThatIsMended` in `internal/daemon/node`, and `TestAFastClocksDeadlineIsBroughtForward` in `internal/crdt`. `TestBringingADeadlineForwardTakesNoValueBeforeItsTime` there plays random histories, and passed 30,000.
The reproduction is `lab/bugs/testdata/fast-clocks-deadline-is-never-brought-forward`.
