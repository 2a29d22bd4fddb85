# If a voter restarts between a removal and the next epoch, a small swarm cannot compact until an operator vouches for it

**Status:** given up

**Rank:** 3, broken promise

**Exposed:** It takes a swarm with no voter to spare, such as one of three, and a restart before the epoch that follows a removal. Nothing is lost, and an alarm says to run `tideline members vouch`.

**Found by:** a tester of the core, on real nodes.

## How it showed

One of three voters was removed, and another restarted. Compaction answered 503 from then on, and the alarm asked for the removed depot to be brought back.

## The cause

A removed voter keeps its seat until the next epoch. A voter that has restarted may have forgotten a vote, so a quorum that counts it needs one more, and the only one left is shut out.

## What was done

A removal now brings the next epoch forward, so the gap lasts for one compaction and not for up to an hour. With `--compact-every 0` it lasts until `tideline compact`, which the runbook has as its next step.
The alarm no longer asks for a removed depot.

## Why the rest is given up

The removed depot and the restarted one were a majority. They may have committed an epoch that the third never heard of, and that the restarted one's disk has forgotten. Only the removed depot could rule that out, and it may have been stolen.
To go on without its word could give an epoch two successors.

## What it cost

One more compaction after each removal of a voter.

## The test

`TestARemovalBringsTheNextEpochForward` and `TestTheAlarmAfterARemovalAndARestartAsksOnlyForAVouch` in `internal/replica`. `lab/bugs/testdata/removal-and-a-restart-stop-compaction` restarts within the gap, and is expected to fail.
