# A depot with a right clock can have its expired documents quarantined, though they raced nothing

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot that starts while cut off, takes writes with a `ttl`, and then has its machine off for over a minute before it meets anybody. The documents expire on time, but are listed as `expired`; discard the entries.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). The page gave this as a limit, but P6 says that a write that raced nothing is never listed, and P41 that each entry has a real cause.

## The cause

It is the price of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md). A depot that cannot know whether its deadlines were too early has their values listed.

## The fix

While expiry destroyed, no fix could keep both P6 and P1. In one history the clock is right: the power fails for a minute, the depot takes a booking for two hours, and is then off for three.
In another the power fails for three hours, which the clock does not count. The depot takes the same booking, stops, has its clock set, and starts at once.

The disk and every reading of the clock are the same in both, and no other depot was there. In the first the booking must go unlisted. In the second it has two hours to live, and to drop it would lose it. So it was quarantined.

Now the booking is listed as [lapsed](../140-lapsed-values.md) in both, which is right in both. So from format 9 on a depot writes nothing on a mere doubt. In format 8 it still does, since an epoch there may be made by depots that keep no lapsed values.

## What it cost

A booking that really was cut short is among the lapsed values, where it used to be in the quarantine, which raises an alert.

## The test

`TestARightClockThatIsDoubtedHasNothingQuarantined` in `internal/daemon/node`.
