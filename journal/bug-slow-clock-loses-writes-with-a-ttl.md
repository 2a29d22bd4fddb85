# A depot that restarted alone with its clock reset set deadlines that had passed already

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a depot that loses its link and its clock together, and writes with a `ttl` before the link returns.

## How it showed

A booking with `ttl=2h` was acknowledged, and was then on no depot. A renewal deleted another depot's document 21 hours early. There was no alarm.

## The cause

The node saw that its clock was before its epoch, and took the epoch's time for the present, though that was as old as the outage.

## The fix

A node whose clock is behind a time that has passed does not know the time. It raises an alarm before its first write, and refuses any write that would set a deadline until it has a witness or its clock is mended.
That holds with any number of voters. It also notes the time in a small file every 20 s, so that it knows a clock which went back by less than the outage.
A new epoch overrules that file, or a lone depot whose clock was once fast would refuse for ever.

A clock that merely stood still while the machine was off looks right. That is [another bug](bug-clock-that-stood-still-shortens-a-ttl.md), which is open.

A review confirmed that only a write which sets a deadline is refused. The contract does not allow even that, so it is [an open bug](bug-depot-with-a-wrong-clock-refuses-a-ttl.md).

## What it cost

Such a depot answers 503 to writes with a `ttl`, and takes all others. Every node syncs one small file, `time`, every 20 s.

## The test

`TestADepotThatStartsBeforeItsEpochSetsNoDeadline` in `internal/replica`, and `TestANodeRemembersWhenItLastRan` in `internal/daemon/node`. The reproduction is `lab/bugs/testdata/slow-clock-loses-writes-with-a-ttl`.
