# Two fast clocks of five destroy live documents everywhere, once two right depots are offline

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a `ttl`, and depots whose clocks were fast by about the same amount, as from one bad time server, and were most of those that answered a ballot.

**Found by:** a tester of the fixes, on real nodes.

## How it showed

Two of five depots were an hour fast, and went by the others' time. A booking and a hold had 30 minutes to live. Two right depots then lost their links.
The other three answered 404, not stale, and made an epoch. When all met again, both documents were gone at all five, and nothing was listed.

## The cause

A node takes the time afresh each second from its neighbours' wall clocks, even from those that are known to be wrong. So it gives up a time that a majority had borne out. An epoch's time is the median of wall clocks too, and two that agree are believed.

## The fix

If the median is over 30 s past what the proposer's steady clock has counted since the last epoch, one clock that is over 30 s behind it now holds the epoch back. Only most of *all* the voters can overrule that clock. In a swarm of over nine that is judged [by a sample](five-fast-clocks-of-eleven-destroy-live-documents.md).
The proposer first waits for more answers. If too few come, the epoch's time is that clock's or the count, whichever is later, and the rest goes into its doubt. So the fold keeps whatever may still be live.
A clock that is behind the last epoch's time is known to be slow, and holds nothing back. Messages and folds are as they were.

That mends only the epoch. Such documents still read as absent meanwhile, and [a claim can then take a live hold](two-fast-clocks-of-five-free-a-live-hold.md). That entry also names the fast clocks that an epoch still believes.

## What failed on the way

A node kept a time that had been borne out against any leap ahead of over 30 s, unless most of the voters were ahead, or a neighbour that was sure of its clock. Reads were then right, but the epoch still took both documents.

The vote was then also given the time that each node goes by, in place of its wall clock. With both changes the reproduction passed. But `TestADepotThatSlowOnesOutvoteIsNotSureOfTheirTime` failed: a depot became sure of a time that was ten minutes slow, which loses writes too.
And by the code, a large swarm whose slow clocks were all set at once would keep the slow time, since no node there has most of the voters for neighbours. So it was not kept.

## What it cost

Space, and a wait of some seconds for each such epoch. If the proposer's count falls short, as after its restart, and a bare majority answers, one slow clock among them holds the epoch's time back by as much as its error. Expired documents stay on the disk for that much longer.

## The test

`TestFastClocksThatAreNotMostOfTheVotersCannotMoveTheEpochsTime` and `TestOneSlowClockHoldsAnEpochBackOnlyByItsErrorAndWhileVotersAreAway` in `internal/protocol/compact`.
