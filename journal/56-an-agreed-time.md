# An agreed time for each epoch

2027-01-05

**Status:** in use.

**Summary:** expiring a document, and correcting a timestamp from the future, both need a time that every replica folds alike. Each epoch now has one: the median of up to nine
depots' clocks, fixed in the ballot together with the cut. One wrong clock cannot move it, even the proposer's.

## The options

These were weighed by reasoning. Only the last was built.

| Source of the time | Trouble |
|---|---|
| The proposer's clock | One clock that is ten years ahead expires every document, for good |
| The median of the proposer's neighbours | Needs no gossip, but a depot that can only dial out may have one neighbour, and two readings have no median |
| The median of all promising voters, as in Tendermint's BFT time | A promise is one bit, and travels many times over each link. A time for each of 600 voters would multiply that many times over. It also gives a first epoch's only voter the whole say |
| **The median of the nine nodes with the lowest writer ids that hear of the ballot** | None found. Writer ids are random, so it is a fair sample, and it merges in any order like the rest of the gossip |

The readings travel beside the vote, and package `paxos` knows nothing of them. Safety does not depend on them: whichever time the proposer picks is in the value, and so in the hash.

## Corners

- **Two readings that disagree.** Two promises are a quorum of three voters. The proposer waits about a second for a third reading. If none comes, the earlier wins, since
  a time that is too early only delays expiry (it did [more harm](bugs/slow-voter-makes-the-earlier-write-win.md), until epochs said how much later it might be). So with only two depots in touch, one slow clock can hold the time still, but no clock can push it ahead.
- **Going back.** We first meant the time never to go back. But a founder with a wrong clock would then fix the swarm ten years ahead for ever, and every new document with a lifetime would be
  born expired. So it does go back if most readings are more than 30 s before the parent's time, and otherwise stands still. What an epoch has expired stays expired.
- **The time is a little early.** Clocks are read as the ballot opens, and the cut is fixed once a quorum has promised. Honest timestamps in the cut can be some seconds later than the epoch's time.

The tests skew one clock by five minutes and by ten years, either way, in swarms of 3, 4, 5 and 30. The epoch's time stayed within 2 s of the truth in all 96 cases.

## The alarm

Heartbeats carry the sender's clock. A node raises an alarm if its own is more than 30 s from those of most of its neighbours. A node with a single neighbour cannot tell which of the two is wrong, and its alarm says so.

An alarm was not enough. The second check from outside wrote a document with `ttl=30m` at a depot whose clock was an hour slow. It was acknowledged, and had expired on every
other depot before it arrived. So a node with two or more neighbours now stamps its writes and judges deadlines by their median whenever its own clock is over 30 s from it. It keeps that median against its steady clock,
so setting the wall clock never makes one write wrong. Heartbeats and ballots still carry the machine's own reading, so that the readings stay independent.
