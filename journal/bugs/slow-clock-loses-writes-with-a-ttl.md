# A depot that restarted alone with its clock reset set deadlines that had passed already

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a depot that loses its link and its clock together, and writes with a `ttl` before the link returns.

## How it showed

A booking with `ttl=2h` was acknowledged, and was then on no depot. A renewal deleted another depot's document 21 hours early. There was no alarm.

## The cause

The node saw that its clock was before its epoch, and took the epoch's time for the present, though that was as old as the outage.

## The fix

A node whose clock is behind a time that has passed does not know the time. It raises an alarm before its first write, and at first it refused any write that would set a deadline until it had a witness or its clock was mended.
That holds with any number of voters. It also notes the time in a small file every 20 s, so that it knows a clock which went back by less than the outage.
A new epoch overrules that file, or a lone depot whose clock was once fast would doubt it for ever.

That refusal was the first, safe step, and [broke another promise](depot-with-a-wrong-clock-refuses-a-ttl.md). It has since given way to [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md): the node takes the write, and puts its deadline off once it knows the time.

## What it cost

Every node syncs one small file, `time`, every 20 s.

## The test

`TestADepotThatStartsBeforeItsEpochSetsUnsureDeadlines` in `internal/replica`, and `TestANodeRemembersWhenItLastRan` in `internal/daemon/node`.
