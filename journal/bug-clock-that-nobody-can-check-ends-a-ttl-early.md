# A wrong clock that nobody can check makes a document absent before its deadline, with no alarm

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a `ttl`, and either a swarm of one depot whose clock stood still and is then set, or a depot that starts cut off with a fast clock. The lone depot's document is gone for good; the other shows again once its depot has heard the time.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../lab/promises/list.md). The page gave both cases as limits. But P58 says that a document shows until its deadline, and P45 that a wrong clock raises an alarm and does no lasting harm.

A lone depot whose clock had missed three hours took a booking for two. When the clock was set, the booking read as absent. So did one at a depot that started cut off, three hours ahead. Neither had an alarm.

The check against the promises, with its allowance for wrong clocks taken out, also finds the brief form of this in a swarm that is in touch. For a moment after a start, a slow clock shows a document that has expired, and a write that it has just made is absent until it is postponed.

## The cause

A depot that is alone takes its own clock for right, so it does not [postpone its deadlines](bug-clock-that-stood-still-shortens-a-ttl.md) when that leaps ahead. And a depot that has just started cannot tell a fast clock from a long stop.

## The fix

None has been tried. A lone depot can see its clock leap while it runs, and could raise an alarm and put its deadlines off by the leap.

The second case has no fix. A depot that was really off for three hours reads the same disk and the same clock, and must say that the booking has expired. Its answers are marked stale, and it [destroys nothing](bug-fast-clock-destroys-live-documents.md).

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/clock-that-nobody-can-check-ends-a-ttl-early`, which is expected to fail.
