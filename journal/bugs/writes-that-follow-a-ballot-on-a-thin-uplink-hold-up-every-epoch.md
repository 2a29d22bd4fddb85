# A depot on a thin uplink still stops the whole swarm's compaction, if it takes its backlog in the seconds after it opens a ballot

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: E7 and E8 (docs/promises.md#voters): with a quorum in touch epochs come, with no operator.

One depot of three, on 256 kbit/s, stores 100 kB and is asked for an epoch. While its ballot waits for that to leave, it stores 8 MB.
Expected: the two healthy voters can still commit an epoch within seconds. Got: none while the 8 MB cross (four minutes; 60 s are
watched), a POST /v1/epochs that hangs, and no compaction_stalled.

## The cause

The owner of a ballot waited until all that it had held at the opening had left. It then cut at its present clock, which had all that was written during that wait.

## The fix

What is checked is what is drafted. The owner chooses the whole value, and tells nobody of it until its cut has left. To the other voters that is no more than a slow message, so it has no bearing on safety.

Cutting at the clock of the opening was considered and not built. That cut would lack the changes with which writers close their running totals, and the listings on which the new seats rest.

## What it cost

While writes go on, a draft now waits for one report from most of the owner's neighbours. That is a round trip and the gap between reports, which is 2 ms for each busy writer: by that rule 1.2 s with 600, once in an epoch. It sends no more bytes.

## The test

`TestABacklogThatFollowsABallotOnAThinUplinkHoldsUpNobodysEpoch`, in `internal/replica`. `lab/bugs/testdata/writes-that-follow-a-ballot-on-a-thin-uplink-hold-up-every-epoch` stages it on real nodes.
