# `members can-restart` says yes while another voter's disk is full, and the restart then stops compaction

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one full disk).
Promise: V2, "`members can-restart` fails for a batch that the swarm cannot spare"; E8, with every voter in touch compaction resumes with no operator.
What a user does: of three voters, one has a full disk, and `tideline members` shows its alarm. The other two compact well. Runs one turn of upgrade.md's loop at one of those.
Expected: can-restart exits 1, or else epochs go on after the restart.
Got: "yes ... the swarm can spare 3". After the restart `status --wait` times out, and compaction gets no_quorum.

With --control the disk is not filled.

## The cause

internal/cli/voters.go, spareVoters, counts any voter that is in touch as able to vote, whatever its state or alarms.

## The fix

A voter that is joining, or that has an alarm about its disk, counts as away.

## The test

`TestAVoterIsNotSparedOnTheStrengthOfOneThatCannotVote` in `internal/cli`.
`lab/bugs/testdata/can-restart-says-yes-beside-a-full-disk` stages it on real nodes.
