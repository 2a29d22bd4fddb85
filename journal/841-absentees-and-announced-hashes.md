# Absentees, announced hashes and the last tenth

2027-01-10

**Status:** in use, the first two once a swarm is in format 11. The gains are from the simulator and from arithmetic.

**Summary:** a returner accepts a homecoming's candidate from its old epoch. A slow ordinary ballot can be outbid until a quorum holds its snapshot. And a commit waits 8 s at most for the last tenth.

## Returners were not counted

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) the commit came at 103 s, when 328 of the 400 that stayed had the candidate. Nine in ten returners had had it since 94 s, but a node voted only on its own epoch's successor.

| Option | |
|---|---|
| Swap to the parent, and vote there | It needs all of the parent, which a returner no longer fetches. It stays as the way out of a vote that has stalled |
| Post accepts as a homecoming's notices | They need the same saved record, and a second way to count them |
| **A second instance of the vote, which only gossips and accepts** | Chosen. It needs the parent's manifest, and no new frame |

Paxos is unchanged: the record is saved before the accept is sent, the snapshot is on that disk, and the vote is sure only if the term seats that writer. But the one vote file may now be ahead of the node's epoch.

| Danger | Guard |
|---|---|
| A ballot on its old epoch overwrites the record | The node saves nothing about an earlier epoch than the file's |
| The file is damaged, and an operator vouches once the node is on the parent | A lost vote is taken to be about any epoch up to the one in which the node is next current |
| The swarm is refounded from the old epoch, and its founder has no vote for several | An absentee's record names its genesis |
| Absentees complete a quorum of promises, and nobody can review the draft | They promise only as they accept |

By that run's figures, a majority of all had the candidate at about 91 s. **That helps the median by 12 s, and neither the 90% nor the last,** which wait for their own fetches.
The price is that more nodes are stale, and out of live sync, between the commit and their swap. Among 36 real nodes, all 12 returners accepted as absentees.

## A compaction at the heal

Two quick folds named a hash, and the return then waited for all the rest, which can be most of a minute. Now the owner only announces it. Nodes fetch as before, voters say when they hold it, and the owner proposes it once a quorum does.
That costs one more trip across the swarm, so it is done only while 16 voters are away, and if the first folds took over a second. If the owner dies in between, a rescuer that has folded announces it again. One that has only fetched drafts afresh.

In `TestAHomecomingTakesThePlaceOfAnEpochThatTooFewHold` the returners get one epoch where they got two, and the fetches of the outbid one stop.

## The last tenth

A small compaction waited 24 s after nine in ten had folded, since a fold that needed under 30 s was always waited for. From the moment that nine in ten of those that promised have accepted, that limit is now 8 s, and a slower fold fetches the rest.
Forty simulated voters, of which four fold in 14 to 35 s and the rest in 4 to 9, are all on the epoch within 20 s.

So a `freight` compaction now moves part of a difference to a node that is over 8 s behind nine in ten, where the line was 30 s behind the second quickest. With under ten voters nothing changes.
