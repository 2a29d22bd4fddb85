# A claim stood beside the renewal of a hold that it had seen lose, and that batch stood in part

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a hold that loses, expires and is written over, and then stands after all; and a renewal of it from a depot whose clock is far behind.

## How it showed

One of 6,000 tales had a conditional batch listed as `deleted` on one key, while the rest of it stood.

## The cause

A claim takes over the documents that plain writes have cleared away. It passed over one whose creation had lost, yet its record called that one dead.
When the creation stood after all, and the renewal made the clearing void, both holds stood, and the later ousted the earlier.

## The fix

The claim takes that hold over too. The renewal's batch then yields to it.

## What it cost

One more entry in such a claim.

## The test

`TestAClaimTakesOverALostHoldThatMayComeBack` in `internal/crdt`.
