# A swarm of one depot loses its writes with a `ttl` when its slow clock is set

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a swarm of one depot whose clock had stood still while it was off, a write with a `ttl`, and then the clock being set while the node ran.

**Found by:** an audit of the documents against the promises.

## How it showed

It was a documented limit of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md). A lone depot whose clock had missed three hours took a booking for two. When the clock was set, the booking read as absent, and was in no list.

## The cause

A lone depot has nobody to ask, so it took its clock for right and kept no account of its leaps.

## The fix

It cannot know whether a leap mends its clock or breaks it. But its steady clock shows that no time has passed. So it puts off, by each leap ahead, the deadlines that it has set since its machine booted. A leap back undoes that, and never more, and [the leap that undoes it in turn puts nothing off](lone-depots-mended-clock-revives-expired-holds.md).
No epoch can come too soon, since [a lone depot's epochs follow no leap](sole-voter-with-a-fast-clock-expires-live-documents.md).

To contest the deadlines was tried first. For that same reason the documents were then neither shown nor listed for hours.

This takes Linux, which can tell a leap from a sleep. It cannot help [if the machine reboots first](clock-that-nobody-can-check-ends-a-ttl-early.md).

## What it cost

A write for each such document, which reads as absent for the moment until then. A virtual machine that is paused looks like a leap, so its holds last longer by the pause. So do they by a wrong leap ahead, if the machine reboots before that is mended.

## The test

`TestALeapOfALoneDepotsClockShortensNoTimeToLive` in `internal/daemon/node`.
