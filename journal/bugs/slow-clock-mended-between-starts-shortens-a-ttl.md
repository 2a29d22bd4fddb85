# A slow clock that is mended between two starts can still shorten a `ttl`

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a clock that stood still, a node that starts cut off and over five minutes after it stopped by that clock, a write with a `ttl`, and then a second stop during which the clock is mended or the file `time` is lost.

**Found by:** a reviewer of an earlier fix, by reading.

## How it showed

A review of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) read the rule for restarts. The reproduction drives that rule alone; it has not been seen on real nodes.

## The cause

A node cannot tell a clock that was mended from a long stop. It doubted the gap only if the clock seemed to have stood still at an earlier start, which it guessed from a gap of under five minutes. A slow boot defeated the guess. A node that had lost its record doubted nothing.

## The fix

The guess is gone. If a node stops before its clock has been checked, every gap of over a minute until its next start may be an error of that clock. It contests the deadlines concerned, so that their values are listed and not taken.

The record is now kept twice. If both copies are lost, the node contests every unsure deadline of its depot's.

If the machine has not rebooted, the gap is [measured](restart-forgets-the-time.md) and not doubted.
A swarm of one depot is [another matter](clock-that-nobody-can-check-ends-a-ttl-early.md), since its clock is never checked.

## What it cost

[A right clock is doubted](right-clock-is-doubted-and-expired-values-are-listed.md) more often: after any start that is cut off, and not only after a quick one. Nothing can tell the two apart, and a needless entry is better than a lost value.
Version 4 of the file `time`, and a second copy of it, written every 20 s.

## The test

`TestADeadlineThatNobodyCanCheckTakesNothing` in `internal/daemon/node`, on real nodes.
