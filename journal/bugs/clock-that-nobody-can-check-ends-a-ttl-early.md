# A wrong clock that nobody can check makes a document absent before its deadline, with no alarm

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a `ttl`, and a machine whose clock is put forward across a reboot: that of a depot which then starts cut off, or of a swarm of one depot. The lone depot's document is kept as lapsed; the other shows again once its depot has heard the time.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). The page gave both cases as limits. But P58 says that a document shows until its deadline, and P45 that a wrong clock raises an alarm and does no lasting harm.

A lone depot whose clock had missed three hours took a booking for two. When the clock was set, the booking read as absent. So did one at a depot that started cut off, three hours ahead. Neither had an alarm.

The check against the promises, with its allowance for wrong clocks taken out, also finds the brief form of this in a swarm that is in touch. For a moment after a start, a slow clock shows a document that has expired, and a write that it has just made is absent until it is postponed.

## The cause

A depot whose machine has just booted cannot tell a clock that has been put forward from a long stop.

## What was thought at first

[A lone depot whose clock is set while it runs](lone-depot-whose-clock-is-set-shortens-a-ttl.md) is mended. So are [a depot that starts in touch](restarted-fast-clock-grants-a-claim-on-a-live-hold.md), [one whose clock is set while it is cut off](clock-set-while-cut-off-hides-live-documents.md), and [one whose machine has stayed up](restart-forgets-the-time.md).
In what is left, the machine has rebooted since the write, and the node has nobody to ask. On other systems than Linux, any restart of the node counts as a reboot.

That seemed to have no fix. A depot that was really off for three hours reads the same disk and the same clock, and must say that the booking has expired. A cut-off depot's answers are marked stale, and it [destroys nothing](fast-clock-destroys-live-documents.md).

A lone depot could list such documents in place of dropping them, as [a depot in a swarm does](slow-clock-mended-between-starts-shortens-a-ttl.md). But that one doubts only the short time before its clock is checked, and a lone depot's never is.
It would list every document with a `ttl` that lived through any stop of over a minute, with a right clock too. So that was not done. Start a lone depot only once its machine's clock has been set.

## The two histories

A depot takes a booking for two hours, and its machine is switched off. It starts with nobody to ask, and its clock reads three hours later.

1. It was off for three hours. The booking has expired.
2. It was off for a minute, and its clock was put forward. The booking is live.

## A second look

The kernel can say whether a time service has set the clock since the boot. That does not help: in the second history it may be just what moved the clock, which had been slow before. No other witness outlasts a reboot.

## The fix

The node errs late in both histories. The time for which its machine seems to have been off counts against no `ttl`, until it hears a neighbour's time or an operator vouches for it. An alarm says so. [Journal 450](../450-a-grace-for-time-in-doubt.md) has the cost.
A stop that seems to have taken under a minute still counts: see [small errors](clock-error-below-a-round-trip-shortens-a-ttl.md).

## The test

`TestARebootEndsNoTimeToLiveUntilTheClockIsConfirmed` in `internal/daemon/node`.
