# A few thousand conditional patches that added members to one object kept every node from converging for minutes

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took about 15,000 claims on new fields of one document between two epochs.

## How it showed

Six depots made 2,500 such patches each while apart, and the last showed them all 206 s after the heal. Meanwhile each called itself offline, and gave no status.

## The cause

A claim walked back through all of its key's claims to find those on its own paths, and every arrival had the later ones judged again. That ran on the loop.

## The fix

Claims are indexed by path (`crdt/replay_lineup.go`). A claim looks only at those on its paths, above them and beneath them, and a new verdict has only such later ones judged again.

The loop now gives a judgement up after 20,000 steps and leaves it to a job, and waits at most half a second for a job's.

A review cut the link just as a judgement was left to a job, and found that its changes [were then not passed on](changes-judged-in-a-job-are-not-passed-on.md).

## What it cost

The six depots converge in 11 s, with 3 s of processor time each. While a job judges, peers' live changes are refused and asked for again.

## The test

`TestClaimsOnOtherMembersOfASetAreNotLookedAt` in `internal/crdt`, `TestALongJudgementDoesNotRunOnTheLoop` in `internal/replica`, and `TestTheLoopDoesNotWaitLongForAJudgement` in `internal/storage/store`.
