# Removing a newcomer while the epoch that seats it was being folded could end compaction

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a small swarm, and an unforced removal during a compaction that changes the list of voters. No data is lost, and `tideline refound` gets out of it.

## How it showed
A founder began its first compaction, and its one newcomer was removed during the fold. The epoch named both as voters, and no other could follow it.

## The cause
A removal was checked only against the present epoch's voters, and a depot with no seat was removed at once. But the next epoch's voters are named when its fold begins.

## The fix
Any depot that wants a vote is now removed in [two steps](concurrent-removals-end-compaction.md). Each voter that is asked also gives the lists of voters that it has seen proposed, and its own if it is on a later epoch. The removal must leave a majority of each.
A proposer seats no newcomer whose removal has been begun. One that has [not heard of that](lagging-proposer-seats-a-removed-newcomer.md), and proposes only afterwards, is stopped by the other voters.

## What it cost
To remove a newcomer now takes a majority in touch, or `--force`. If the node stops in the middle, that newcomer gets no seat, and the removal must be run again. The question has one more field, and the answer has the lists.

## The test
`TestANewcomerIsNotRemovedFromUnderTheEpochThatSeatsIt` and `TestAnEpochSeatsNoNewcomerWhoseRemovalHasBeenBegun` in `internal/replica`.
