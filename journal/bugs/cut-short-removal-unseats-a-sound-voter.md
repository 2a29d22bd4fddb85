# A removal that was cut short unseated a sound voter, so the loss of one depot in three ended compaction

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a depot that was lost in the seconds in which it was removing a voter. No release had it.

**Found by:** a tester who attacked [the review of seats](lagging-proposer-seats-a-removed-newcomer.md), on real nodes.

## How it showed

Of three voters, one began to remove another and was killed. Nobody was removed, yet the next epoch dropped the sound voter and kept the dead one. No epoch could follow.

## The cause

That fix had a proposer leave out every depot whose removal had been begun, even one with a seat. Its entry said that this cost one epoch, and missed that the epoch could be the last.

## The fix

A voter keeps its seat until it has been removed. While its removal is only begun, no seat changes at all, since the removal was checked against the present ones.

## What it cost

Until such a removal is finished or taken back, no newcomer gets a vote and no removed voter loses its seat. An alarm says so after two minutes.

## The test

`TestARemovalThatIsCutShortUnseatsNoVoter` in `internal/replica`.
