# A refounded swarm cannot compact if a dead depot had restarted or joined unknown to the founder, and a vouch can then seat the dead

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** Only a swarm that was refounded, on a survivor that had missed a restart or an arrival which another survivor had heard of. No data was lost.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

The founder had been cut off while a doomed depot restarted. By the runbook, `compact` then failed for good. If doomed depots had joined instead, the survivors were stale, and a vouch committed an epoch that seated the dead, so that the new swarm had lost its majority too.

## The cause

Refounding dismissed the members on the founder's own roster, each under the writer that it knew. A follower brought later listings from the old swarm, and those counted as if their depots had followed.

## The fix

The rule is turned round. The founder marks its own listing with the new swarm, each depot that sees such a mark adds it to its own, and any member without it is dismissed (`roster.Member.Follows`). The two swarms exchange nothing, so no listing from the old one can have the mark.

That was not enough at first. A follower answered the founder's roll call before either had the other's listings, and named the dead newcomers, which then stayed on the roll. A depot that the founder has only been told of now leaves the roll once its listing shows it dismissed.

## What it cost

A listing's field `dismissed` has become `follows`.

## The test

`TestTheDeadHaveNoVoteThoughTheFounderKnewNothingOfThem` in `internal/daemon/node`.
