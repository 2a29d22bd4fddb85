# A depot that lags, and is asked to compact, can seat a newcomer that has been removed

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** Only in a small swarm, if a newcomer is removed before it has a vote and a depot that has yet to hear of that then proposes the next epoch. If half of that epoch's voters are removed ones, it must be refounded; nothing is lost.

## How it showed
Of three voters and a newcomer, one voter and the newcomer were removed while another voter was cut off. That one came back behind a backlog, and was asked to compact. The epoch named all four, and no other could follow it.

## The cause
A proposer names the voters from its own roster. A removal asks a majority about [the proposals that have been made](removal-during-a-fold-ends-compaction.md), but nothing makes a later proposer ask about removals.

## The fix

A draft that changes the seats gets no hash until a majority of the voters has *cleared* it, which they do during the fold. A voter objects instead if the list names a depot that it knows to be leaving.
The ballot then stalls, and whoever takes it over drafts afresh. If that one knows no better, it keeps the seats as they are.

A removal asks a majority about drafts once a majority knows of it. One voter is in both that majority and the one that clears. If it saw the draft first, the removal is checked against the draft. If not, it objects.
So every removal of a depot on a proposed list has seen that list, and the last of them knows of all the others.

Voters cannot simply refuse to accept such a value: once any has accepted it, later ballots may have to propose it again. Nor would it do for promises to carry the removals, since a ballot may get its promises first and draft afterwards.

**There is still one successor.** The rules of package `paxos` are unchanged. An owner may always delay naming a hash, and may draft any value when no earlier proposal binds it. The fix does only those two things. A proposal that must be made again is not reviewed again.

A voter keeps the drafts that it has seen in memory only, and learns them again from its neighbours. That is as it was for [a removal during a fold](removal-during-a-fold-ends-compaction.md).

## What it cost

Compaction's frames are version 4, and carry a bit for each voter while a change of seats is reviewed. A draft that is disputed wastes its fold. The fix at first [unseated a voter whose removal was only begun](cut-short-removal-unseats-a-sound-voter.md).

## The test

`TestALaggingProposerSeatsNoRemovedNewcomer` in `internal/replica`, and `TestSeatsThatNoMajorityClearsAreNeverProposed` in `internal/protocol/compact`.
