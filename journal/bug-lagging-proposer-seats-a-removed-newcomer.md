# A depot that lags, and is asked to compact, can seat a newcomer that has been removed

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** Only in a small swarm, if a newcomer is removed before it has a vote and a depot that has yet to hear of that then proposes the next epoch. If half of that epoch's voters are removed ones, it must be refounded; nothing is lost.

## How it showed
Of three voters and a newcomer, one voter and the newcomer were removed while another voter was cut off. That one came back behind a backlog, and was asked to compact. The epoch named all four, and no other could follow it.

## The cause
A proposer names the voters from its own roster. A removal asks a majority about [the proposals that have been made](bug-removal-during-a-fold-ends-compaction.md), but nothing makes a later proposer ask about removals.

## The fix
None has been built. To avoid it, compact at the depot where you made the removal.

Voters cannot simply refuse such a value: once any has accepted it, later ballots may have to propose it again. What is left to try is the removal's own two steps, for a proposer that adds a seat.
It would tell a majority of its list before it drafts, and leave out those whom they know to be leaving. Or the removal of a newcomer could wait for an epoch that holds its intent.

## What it cost
Nothing yet.

## The test
`lab/bugs/testdata/lagging-proposer-seats-a-removed-newcomer`, which is expected to fail.
