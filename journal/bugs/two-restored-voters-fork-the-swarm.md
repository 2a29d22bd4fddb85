# Two voters on old copies of their disks gave an epoch a second successor

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** It took more than a tenth of the voters, or two in a small swarm, put back on plain copies while those that remembered were out of reach.

## How it showed
Of five voters, three agreed on an epoch. Two of them were put back on copies, and met the two that had been away. Those four agreed on another epoch of the same number, and one claim had two final holders.

## The cause
The vote of a restarted node is unsure, and each raised the quorum by one, but only up to a tenth of the voters.

## The fix
The cap is gone. A quorum is a majority of sure voters, or every voter.

That alone would stall a swarm after any rolling restart, so a voter now recovers. The vote on a successor runs in *terms*. A restarted voter opens an ordinary ballot, whose proposal is not a snapshot but a new term that names its writer.
A term that decides on another has chosen no successor, so nothing said in it matters any more. And the named writer was running before the new term began, so it is sure there. A restarted node is not `current` until that has happened, or has plainly failed.

We did not take the recovery of Viewstamped Replication, in which the voter copies what a majority has promised. Votes here are bits that do not say which start of a node cast them, so a forgotten promise could still join later ones in a quorum.
Tagging votes with the set of known starts would cure that, but every restart would then void all votes under way.

## What it cost
- If most voters restart at once while any is away, compaction waits for the absent, or for an operator to vouch. Before, four restarted voters of five went on alone.
- A restarted voter is stale for three more trips across the swarm, or about a second more if there is no quorum. If it restarts during a fold while a voter is away, it is stale until the fold ends. Each term costs every voter two syncs.
- In simulation, with 200 of 600 voters away, the other 400 restarted 40 at a time in 58 s. That took 20 terms, no fold, and 1.3 MB from each voter.
- A restarted voter that finds no quorum raises the alarm `compaction is stalled` at once, and not only when an epoch is due.
- The vote's file and frames are at version 3.

## The test
`TestVotersOnOldDisksMakeNoSecondSuccessor` and `TestVotersThatRestartInTurnGoOnCompactingWithoutTheOnesAway` in `internal/replica`, and `recover_test.go` in `internal/protocol/compact`, which has 600 voters with `TIDELINE_LONG=1`.
With that setting, `TestModel` in `internal/protocol/paxos` lets four voters of five lose their disks any number of times. It finds the fork under the old rule, and none in 777,536 states under the new.

A review read the terms for crashes and twins, and found no second successor there. It found that [vouching could trust a forgotten vote](vouching-after-a-restart-trusts-a-forgotten-vote.md), and that [restarts during a long fold](restarts-during-a-long-fold-stop-compaction.md) used up the quorum.
