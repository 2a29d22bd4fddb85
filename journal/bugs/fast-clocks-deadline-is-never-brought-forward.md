# A deadline that was set by a fast clock stays too late, even after that clock is mended

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that boots cut off with its clock ahead, or a lone depot whose clock is ahead, and a write with a `ttl` before it has heard its neighbours' time. The document lives longer by the clock's error, so a hold blocks others until you delete or renew it. Nothing is lost.

**Found by:** the check against the promises, on real nodes.

## How it showed

The check against the promises had excused every deadline that a wrong clock set. Without that allowance, the record of `clocks`, seed 542693, breaks P58. A node that had just started an hour ahead took a hold for one second.
It learnt the time within a moment, but the hold still showed, and was final, with an hour to run. That is lasting harm, against P45.

## The cause

A depot that finds that its clock was slow [puts its unsure deadlines off](clock-that-stood-still-shortens-a-ttl.md). One that finds that it was fast did nothing.

## The fix

A depot that starts in touch now [hears the time before it answers](restarted-fast-clock-grants-a-claim-on-a-live-hold.md), and so sets no such deadline. That mends the case above.

For one that started cut off, a fix was made and then undone. It wrote each such deadline again, earlier by its clock's error, once that clock agreed with the swarm's. That [destroyed live documents](right-clocks-deadline-is-brought-forward.md) when the depot's had been the only right clock.

Asking that the machine's own clock has been put back does not make it safe. A right clock that slow ones outvote raises the same alarm as a fast one, and its operator sets it back in the same way. The depot sees the same in both histories, and must do the same in both.
A hold that lasts too long can be deleted, and a booking that has gone cannot be had back. So the deadline stays.

## The two histories

C starts cut off, takes a booking for two hours, and then meets A and B, whose clocks are an hour behind its own. Its operator sets it back. Ninety minutes after the booking, all three machines reboot, and their clocks then read an hour more.

1. C was fast, and the reboot was a power cut of an hour. The booking has expired.
2. A and B were slow, and the reboot, which took a moment, mended all three. The booking has half an hour to run.

Every disk and clock is the same in both.

## A second look

The first argument was too strong. Without that reboot, both histories want the same: that the booking ends two real hours after it was made. A depot could give them that, by moving the deadline back with its clock.
It would then be wrong only in the second history above, and no more so than [any write of a slow majority's](slow-majority-shortens-a-ttl.md).

So one of the two must be wrong, but the choice is ours, and this is its price. The promises say that no deadline is ever made earlier than its write made it. A hold that ends early can be granted twice, and one that ends late can be seen in `expires`, and renewed.
If that promise is ever given up, the change is small: `Change.Postpone` takes back no more than was put off, and would lose that bound.

## The second fix

What goes early is now kept as lapsed, so that promise has been given up in format 9. A depot brings its deadlines forward once the time has held for a while, and puts them off again if the time leaps ahead after all.
No epoch takes the document before its first deadline, or for a day. See [journal 266](../266-a-ttl-keeps-its-length.md).

## The test

`TestADeadlineFromAFastClockDoesNoLastingHarm` and `TestADepotThatSlowClocksOutvoteKeepsItsDeadlines` in `internal/daemon/node`, and `TestAHoldFromAClockThatBootedWrongLastsAsLongAsItWasAskedTo` in `internal/replica`.
