# A majority of the voters stays stale if one of them restarts while the others, and some newcomers, are gone

**Status:** given up

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm that loses a voter and a depot that has joined since the last epoch, and a restart of one that is left. They serve, marked stale, and an alarm says to run `tideline members vouch`. Nothing is lost.

**Found by:** a tester of membership, on real nodes.

## How it showed

Of three voters and a newcomer, one voter and the newcomer were lost, and another voter restarted. The two that were left were level, and stayed `offline`.
That is what remains of [an earlier bug](bug-lost-newcomers-keep-a-majority-stale.md), and breaks P31 as it did.

## The cause

The voters go on without lost newcomers once a quorum has shown that no epoch has seated those. A voter that has restarted is unsure, so these two are no quorum.

## Why it is given up

The restarted voter and the lost one were a majority. They may have committed an epoch that seated the newcomers, and that the restarted one's disk has forgotten, if it was put back whole. The two would then be behind, and cut off from a majority.
Their disks and messages are the same in both cases, so any rule that made them fresh here would [make them fresh there](bug-plain-copy-and-a-laggard-say-fresh.md). `TestVotersThatMayHaveMissedAnEpochGoOnCountingNewcomers` stages that other case. Only an operator can tell which it is.

## The test

`lab/bugs/testdata/restarted-voter-and-lost-newcomers-stay-stale` is expected to fail. `TestARestartedVoterAndLostNewcomersNeedAVouch` in `internal/replica` shows the alarm, and that a vouch ends the wait.
