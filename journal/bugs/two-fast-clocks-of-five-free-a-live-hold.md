# Two fast clocks of five hide live documents and free a live hold, while two right depots are offline

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a `ttl`, and depots whose clocks were fast by about the same amount, as from one bad time server, and were most of a depot's neighbours.

**Found by:** a tester of the fixes, and the developer of [the fix for the epoch](two-fast-clocks-of-five-destroy-live-documents.md), on real nodes.

## How it showed

Two of five depots were an hour fast. A booking and a final hold had 30 minutes to live. Two right depots lost their links, and the other three answered 404, not stale.
A second client claimed the hold there, and they made an epoch. When all met again the booking showed, but the second client had the hold, and nothing was listed.

## The cause

A node takes the time afresh each second from its neighbours' wall clocks, so it gives up a time that a majority had borne out.
The epoch no longer goes by that time, but its doubt reaches to it, and a fold fells a claim only if the hold was surely live.

By the code, an epoch also still believes fast clocks in three cases, and then takes live documents unlisted:

- They are most of all the voters, or the last epoch's time was fast already.
- They are eight or all of the nine clocks that a ballot samples, in a larger swarm.
- They gain under 30 s on the proposer's count from each epoch to the next, and are most of those that answer each time.

## What was tried

Keeping a time that had been borne out mended the reads, but [made a depot sure of a slow time](two-fast-clocks-of-five-destroy-live-documents.md#what-failed-on-the-way).

An epoch with no doubt would fell the claim. That was rejected on paper: after a power cut, one clock that had stood still looks just like the right one here. It would then fell honest claims, and cut short the time for which unsure deadlines are spared.

## The fix

A time that was sure is not slow. So a node now keeps it, by its steady clock, against any word that it is later: see [journal 156](../156-one-owner-for-the-time.md). All three depots show the hold, and refuse the claim.

A machine that reboots while the fast clocks are most of those in reach has no such time. It is then [a clock that nobody can check](clock-that-nobody-can-check-ends-a-ttl-early.md), and it does not move the others.
In the three cases in which an epoch believes fast clocks, most clocks are wrong together. A proposer that saw them leap, at once or by 25 s at a time, now [spares the live documents](clocks-that-leap-together-look-like-a-pause.md). [One that did not](node-that-missed-a-leap-ends-a-ttl-early.md) still takes them.

## What it cost

A large swarm whose clocks are all set ahead keeps its old time until the next epoch, with an alarm that says so.

## The test

`TestTwoFastClocksOfFiveFreeNoLiveHold` in `internal/replica`.
