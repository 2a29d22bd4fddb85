# The loser of a crane renews its own booking, and that gives the winner's final booking a deadline, which takes it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and one lost claim.
Promise: docs/formats/rules-merge.md#claims: an edit that outlasts the batch that created its document "has the document to itself"; C9, a renewal fells nothing.

Each of two depots takes the crane and puts its booking, in one batch. The winner's has no ttl, and is final. The loser's has a ttl of 8 s,
and is renewed once with a patch of {}. Expected: the winner keeps crane and booking, as on f4a07a2b.
Got: the winner's booking gets the loser's deadline, and is then quarantined as `expired`. Its crane stays taken.
In the same way, the loser's patch of {"status": "cancelled"} cancels the winner's booking.

With --control the loser does not renew.

## The cause

1c90b194. The renewal backs the lost creation (internal/crdt/merge_backing.go), which then merges with the winner's as a plain one.
That may be meant, since the same patch on an absent key would do the same, but it is new, and no document says so.

## The fix

An edit backs a provisional creation only if it would mean the same without all that its creator wrote (`State.standsAlone`). Any other loses with it, and is listed. `lab/model` again refuses a document that has lost the deadline which its writers saw.

## What it cost

Such an edit is quarantined, though it had no condition.

## The test

`TestAnEditThatReliesOnItsCreatorsValuesFallsWithThem`, in `internal/crdt`. `lab/bugs/testdata/losers-renewal-expires-the-winners-final-booking` stages it on real nodes.
