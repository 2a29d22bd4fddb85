# `members can-restart` says yes to a swarm's only voter while a depot with no vote is away, and the restart then stops compaction

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one --no-vote depot is away).
Promise: V2, "`members can-restart` fails for a batch that the swarm cannot spare"; its help: "can restart together without stopping compaction".
What a user does: runs one voter and a depot with --no-vote, as new-depot.md advises for one that is often away. While it is away, runs one turn of upgrade.md's loop.
Expected: can-restart exits 1, or else epochs go on after the restart.
Got: "yes: 1 of these count as voters, and the swarm can spare 1". Compaction worked before the restart, and gets no_quorum after it.

With --control the other depot stays in touch.

## The cause

internal/cli/voters.go, spareVoters, passes over members with no vote, but a restarted sole voter waits for every member (membership/rollcall.go).

## The fix

A sole voter can be spared only while every member is in touch.

## The test

`TestAVoterIsNotSparedOnTheStrengthOfOneThatCannotVote` in `internal/cli`.
`lab/bugs/testdata/can-restart-says-yes-to-a-sole-voter-while-a-member-is-away` stages it on real nodes.
