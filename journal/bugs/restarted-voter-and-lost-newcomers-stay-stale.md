# A majority of the voters stays stale if one of them restarts while more depots than they are, voters and newcomers, are gone

**Status:** limit

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm that loses a voter and two depots that have joined since the last epoch, and a restart of one that is left. They serve, marked stale, and an alarm says to run `tideline members vouch`. Nothing is lost.

**Found by:** a tester of membership, on real nodes.

## How it showed

Of three voters and a newcomer, one voter and the newcomer were lost, and another voter restarted. The two that were left were level, and stayed `offline`.
That is what remains of [an earlier bug](lost-newcomers-keep-a-majority-stale.md), and breaks P31 as it did.

## The cause

The voters go on without lost newcomers once a quorum has shown that no epoch has seated those. A voter that has restarted is unsure, so these two are no quorum.

## What was fixed

Newcomers count so that two sides are never fresh at once. With one voter of three and one newcomer gone, the other side is two of four, and can be fresh on no epoch. So voters with no quorum now go on whenever the absent do not outnumber them. A depot that an operator has removed is taken to be gone, as a removed newcomer always was.
What they then risk is [what they would with no newcomers](plain-copy-and-a-laggard-say-fresh.md), which is a little more than before: a lost newcomer used to keep them stale in that case too.

A first version also wanted no voter to remember a proposal. That added nothing to the argument, and any ballot that had been cut short defeated it.

## Why the rest is a limit

Take the voters a, b and c, and the newcomers d and e. Only a and b are in touch, and b has restarted.

1. c, d and e have been destroyed, and b is on its own disk. a and b are a majority of the newest epoch's voters, and must become fresh.
2. b and c made an epoch that seated d and e, while a was cut off. b's whole disk was then put back. c, d and e are three of five, and go on. a and b must stay stale.

a and b read the same bytes and hear the same frames in both. A wrong answer is worse than a stale one, so they wait for the operator, who knows which it is.

## The test

In `internal/replica`, `TestARestartedVoterGoesOnWithoutOneLostNewcomer` is the case that was fixed, and `TestVotersThatMayHaveMissedAnEpochGoOnCountingNewcomers` is the second history.
`TestARestartedVoterAndMoreLostNewcomersNeedAVouch` shows the alarm, and that a vouch ends the wait. `lab/bugs/testdata/restarted-voter-and-lost-newcomers-stay-stale` is the first history, and is expected to fail.
