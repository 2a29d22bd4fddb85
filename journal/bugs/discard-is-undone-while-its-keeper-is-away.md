# A superseded value that was discarded in its depot's absence was listed again while the keeper was away

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a discard or a retry of an absent depot's superseded value, and then the absence of every keeper that had heard of it.

**Found by:** the developer of [the fix for restores](restore-brings-back-settled-superseded-values.md), by reading.

## How it showed

Two of a depot's five values were discarded at its keeper while it was down. The keeper was stopped, and the depot came back and listed all five, though the rest of the swarm had been in touch throughout.
A keeper that had missed the discard listed them too, once its fellows were away.

## The cause

Such a discard was recorded only in the copies that were in touch, and nothing told any other depot of it.

## The fix

The depot that takes the request also posts a *notice* in the swarm's settings (`superseded/notices.go`). It is the record that this very value has left, so it can take no other. Every depot leaves such values out of what it lists.
The owner takes them off its list within seconds, and takes each notice down once a keeper has the list that far.

To have the owner refuse its list until it had heard from those keepers would need no bound. But it would make all its reads stale meanwhile, and would not help the other keepers.

## What it cost

One change for each such discard. Every depot stores the notices, so an owner has at most 128 KiB of them, which is some 500 with short keys. Discards beyond that are known only to the keepers, as before, and [remain an open bug](settled-superseded-value-is-listed-again.md).

## The test

`TestADiscardAtAKeeperHoldsWhileThatKeeperIsAway` and the two after it, in `internal/daemon/node`.
