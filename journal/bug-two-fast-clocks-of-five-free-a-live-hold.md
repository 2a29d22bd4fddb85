# Two fast clocks of five hide live documents and free a live hold, while two right depots are offline

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a `ttl`, and depots whose clocks are fast by about the same amount, as from one bad time server. If they are most of a depot's neighbours, it shows documents as absent before their deadlines, and grants claims on them. If they are also most of those that make the next epoch, such a claim stands, and the hold that it took is not listed. Mend a clock as soon as its alarm is raised.

**Found by:** a tester of the fixes, and the developer of [the fix for the epoch](bug-two-fast-clocks-of-five-destroy-live-documents.md), on real nodes.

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

Keeping a time that had been borne out mended the reads, but [made a depot sure of a slow time](bug-two-fast-clocks-of-five-destroy-live-documents.md#what-failed-on-the-way).

An epoch with no doubt would fell the claim. That was rejected on paper: after a power cut, one clock that had stood still looks just like the right one here. It would then fell honest claims, and cut short the time for which unsure deadlines are spared.

## What is left to try

- A node could keep a time only if most of the voters had borne that out, and a ballot that hears most of the voters ahead could release it.
- A fold could list the hold that a claim takes over, if its deadline lies within the epoch's doubt. That changes the format.

## The test

`lab/bugs/testdata/two-fast-clocks-of-five-free-a-live-hold`, which is expected to fail.
