# While one depot runs an older release, a returning depot's epoch still expires renewed holds, though it and the holder's depot are upgraded

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault, during a rollout.
Promise: docs/formats/rules-time.md#expiry, "No epoch expires a document whose renewal a majority of the voters held when its ballot
opened", with no exception for a rollout. docs/formats/compact.md: in formats 8 and 9 a value is proposed only "with no objection".

Two depots of three are upgraded. A client renews a hold at one, every half second. The other is cut off for 7 s, and is asked for an
epoch as its link returns. The third, on f4a07a2b, is asked for nothing.
Expected: the hold lasts. Got: the holder gets 412, the key is free, and the renewals are `expired`.

## The cause

after an objection the proposer lets its ballot stall (internal/protocol/compact/review.go), and any node may then take it
over. To an older program a draft with the same seats is never disputed, so it proposes the very draft that was objected to.
In one run of five an upgraded node finished that draft; probably its owner had proposed it after a second without the objection.
It also fails, more plainly, if the returning depot is the older one, or the only upgraded one.
The fix 7f1b12f9 is incomplete. With --control the third is upgraded too.

## The fix

An owner drafts afresh before its disputed ballot has stalled. And in formats 8 and 9, one that is catching up keeps the parent's time without waiting to be told. An epoch that an older program proposes still has the bug.

## The test

`TestAnOwnerDraftsAfreshBeforeItsDisputedBallotStalls`, in `internal/protocol/compact`, for the first rule.
`lab/bugs/testdata/one-older-depot-lets-an-epoch-expire-renewed-holds` stages it on real nodes.
