# A late claim on an expired hold ousted claims that were made before it

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes two depots that are out of touch, and both claim a hold that has expired or been given up.

## How it showed

Of two claims on an expired hold, the one with the lower writer id stood. And a late one ousted a release, with the claim that had followed it.

## The cause

Such a claim must beat a renewal that no epoch holds. To do so it took the turn of the write that had set the deadline. So all of them tied, and came before everything since.

## The fix

It keeps its own turn, and passes the undecided claims on the document that it takes over. Those go with that document, which is listed whole if one of them had renewed it.
No fixed order of turns would do: a renewal comes before a release, the release before the late claim, and that before the renewal.

A batch with a condition cannot just go with its document, or it would stand in part. It falls to a later claim that takes the document over, if that writes one key and rests on nothing undecided that the batch does not.
Otherwise the earlier of the two stands. So a renewal in a batch does beat a rival that is itself a batch.

A review found that [a batch could fall to a claim that had lost](renewal-loses-to-a-takeover-that-met-a-final-claim.md), which is fixed. [A batch that beats a batch](renewing-batch-beats-a-batch-that-claimed-the-expired-hold.md) is against the contract, and is open.

## What it cost

Nothing.

## The test

`TestTheEarlierClaimOnAnExpiredHoldStands` and `TestABatchThatRenewsAHoldFallsWholeToARivalThatFoundItExpired` in `internal/crdt`. The second guards what the old order gave.
