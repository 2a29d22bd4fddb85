# If a voter restarts between a removal and the next epoch, a small swarm cannot compact until an operator vouches for it

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a swarm with no voter to spare, such as one of three, and a restart before the epoch that follows a removal.

**Found by:** a tester of the core, on real nodes.

## How it showed

One of three voters was removed, and another restarted. Compaction answered 503 from then on, and the alarm asked for the removed depot to be brought back.

## The cause

A removed voter keeps its seat until the next epoch. A voter that has restarted may have forgotten a vote, so a quorum that counts it needs one more, and the only one left is shut out.

## The fix

The first attempt brought the next epoch forward. That left a gap of one fold, or of any length with `--compact-every 0`, and the rest was given up: the removed depot and the restarted one were a majority, and may have committed an epoch that the third never heard of.

That argument holds only while the removed depot can have voted in the present term. So the voters now decide on a new term in which its seat is [vacant](../150-suspending-absent-voters.md), which takes three trips and no fold. It casts no vote there, and a quorum of every voter does without it.
The removal is answered once that term is on the asker's disk, or after 5 s.

Our first version did not save the term until somebody voted in it. If both voters that were left then restarted, they were back in the term before, and stuck.

A swarm that had no quorum even before the removal still needs a vouch, as after [any restart with a voter away](../../docs/promises.md#voters). So does one that restarts just after a forced removal, or removes a depot of protocol 9.

## What it cost

One term for each removal of a voter, and one more sync at each voter.

## The test

`TestTheVotersThatARemovalLeavesMayAllRestartBeforeTheNextEpoch` in `internal/replica`. `TestTheAlarmAfterARemovalAndARestartAsksOnlyForAVouch` used to restart after the removal, which now needs no alarm, so it restarts before it.
The reproduction is `lab/bugs/testdata/removal-and-a-restart-stop-compaction` (at `ad775b05`).
