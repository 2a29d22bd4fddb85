# A depot with a right clock can have its expired documents quarantined, though they raced nothing

**Status:** given up

**Rank:** 3, broken promise

**Exposed:** It takes a depot that starts while cut off, takes writes with a `ttl`, and then has its machine off for over a minute before it meets anybody. The documents expire on time, but are listed as `expired`; discard the entries.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../lab/promises/list.md). The page gave this as a limit, but P6 says that a write that raced nothing is never listed, and P41 that each entry has a real cause.

## The cause

It is the price of [the fix for a clock that stood still](bug-clock-that-stood-still-shortens-a-ttl.md). A depot that cannot know whether its deadlines were too early has their values listed.

## The fix

No fix can keep both P6 and P1. In one history the clock is right: the power fails for a minute, the depot takes a booking for two hours, and is then off for three.
In another the power fails for three hours, which the clock does not count. The depot takes the same booking, stops, has its clock set, and starts at once.

The disk and every reading of the clock are the same in both, and no other depot was there. In the first the booking must go unlisted. In the second it has two hours to live, and to drop it would lose it. So it is listed.

That holds only if the machine has rebooted. [If it has stayed up](bug-restart-forgets-the-time.md), the node now measures the stop, and doubts nothing. That takes Linux.

## What it cost

Nothing more.

## The test

`lab/bugs/testdata/right-clock-is-doubted-and-expired-values-are-listed`, which is expected to fail.
