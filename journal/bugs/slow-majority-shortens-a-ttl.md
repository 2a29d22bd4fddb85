# A `ttl` is shortened if most voters' clocks are slow and are then mended

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes most of the voters being slow by about the same amount, as after a shared power cut with no time server. A `ttl` that is written meanwhile at one of them is shortened by their error. So is one from a depot with a right clock, if an epoch comes before they are mended, and another before that depot has heard of it. The document is kept as lapsed.

**Found by:** the developer of [the fix for a depot that such a majority outvotes](slow-majority-loses-a-right-depots-ttl-write.md).

## How it showed

Three depots were all an hour slow. One took a booking for half an hour, and the clocks were then set. The booking was gone, and was not listed.

In the second case the booking was made at the only right depot. An epoch followed, that depot was stopped, the others were mended, and their next epoch took the booking.

## The cause

A majority is what a node checks its clock against, so the slow depots are sure of their time and remember nothing.

An unsure deadline is spared until its `ttl` has run out since the first epoch that holds it. If that epoch's time is slow too, so is the reckoning.

## What was tried

Every depot was made to follow any leap of the time, for all that it has written since its machine booted, as [a lone depot does](lone-depot-whose-clock-is-set-shortens-a-ttl.md). That mended the first case and not the second.
But a machine that was paused for an hour sees the very same leap when it hears its neighbours, and it then brought back a hold that had rightly expired. Pauses are far commoner than a slow majority, so that was not kept.

For the second case, an epoch was made to record, as its doubt, how far ahead the fastest clock was that it outvoted. That mended the second case, and not the first. But the fold also goes by that doubt when it corrects timestamps from the future.
So by the code, a single fast clock would keep its timestamps from ever being corrected, and a clock a year ahead would keep every unsure deadline's document for a year. One fast clock is far commoner than a slow majority, so that was not kept either.

## What has no fix

If the slow machines are mended across a reboot, they read the same disks and the same clocks as a swarm that was really off for that long, in which the document has rightly expired. No node can tell the two apart.

## What is left to try

- For clocks that are set while the nodes run, neighbours could say whether their own time has leapt. That tells a mended swarm from one paused machine, though not from all being paused together. It changes the heartbeat.
- For the second case, an epoch could have a second doubt, which only unsure deadlines go by. That changes the format of an epoch, and helps only if the right clock is among the nine that are sampled.

## The two histories

Three depots agree on the time, and one takes a booking for half an hour. All three machines reboot, and their clocks then read an hour more.

1. They were off for an hour. The booking has expired.
2. They were an hour slow, and the reboot mended that. The booking is live.

## A second look

That holds across a reboot, and for machines that are all paused together. It does not hold for clocks that are set while the nodes run, and no new heartbeat is needed to tell: a machine that is paused alone loses its links, and these keep theirs.
A node that sees the time leap on a link which it had before the leap could put off all that it has written since its boot, as a lone depot does. Documents would still read as absent from the leap until their postponement arrived, and an epoch in between would take them.

## The fix

[A review](../181-a-review-of-changed-checks.md) took this off the limits. A depot now moves all its deadlines since its boot with a leap that a neighbour's past shows to be no pause of its own. And an outvoted depot's Expiry says how far its own clock was ahead, for which epochs wait.
[Journal 266](../266-a-ttl-keeps-its-length.md) has both. What [cannot be told from a stop or a pause of all the machines](clocks-that-leap-together-look-like-a-pause.md) is a limit.

## The test

`TestSlowClocksThatAreMendedShortenNoTimeToLive` in `internal/daemon/node` has both cases, and `TestAHoldLastsAsLongAsItWasAskedToWhenClocksAreSet` in `internal/replica` has many more.
