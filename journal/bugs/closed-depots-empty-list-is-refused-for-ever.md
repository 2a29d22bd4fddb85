# A closed depot's empty list of superseded values got 503 for ever

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Any swarm that had closed a depot which had no superseded values.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The list was refused as if its copies were away, and every `outcome` said that values had been left out.

## The cause

A list with no copy was refused whenever its owner was out of touch, even if that had been removed.

## The fix

A node that is current answers that such a list is empty. One whose copies have all gone is still named in the swarm's settings, and is still refused.

## What it cost

Nothing.

## The test

`TestAClosedDepotThatLostNoRaceHasAnEmptyList` in `internal/daemon/node`.
