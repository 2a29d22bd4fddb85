# A depot that takes a few large writes on a thin uplink stops the whole swarm's compaction until they have crossed

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. A depot on a 256 kbit/s link that takes 8 MB proposes an early epoch with that backlog in its cut, so the four healthy voters commit no epoch (POST /v1/epochs hangs) and a restarted voter is not counted, for the 170 s watched, with no compaction_stalled.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: E7 and E8 (docs/promises.md#voters: with a quorum in touch epochs come, with no operator), V2 (a restarted voter "is
counted again after a few round trips with a quorum") and E10 (compaction_stalled).

What a user does: one depot of five has a link of 256 kbit/s each way, and has been told so. Its clients store 16 scans of
500 kB. An operator then asks a healthy depot for an epoch, and restarts another healthy one.

Expected: the four healthy voters commit an epoch within seconds, as they do if the thin depot is cut off altogether.
Got: no epoch comes while the scans cross (they need over four minutes; 170 s were watched), so no claim becomes final. The restarted voter is not
counted meanwhile, so status --wait does not return there. No node has compaction_stalled.

## The cause

internal/replica/early.go, compactEarly, finds the overlay large for the depot's own downlink, and hurries an epoch. Its
writes have not yet waited the 10 s after which it may not propose (catchup.Tracker.Decide), so its cut names changes that only
it has. The other voters wait to fold or fetch that cut for as long as there is any headway (internal/protocol/compact/fold.go,
noteHeadway), and nobody outbids it. POST /v1/epochs at the thin depot does the same at any time.

Seen in 5 runs of 6 with no request at the thin depot, whose turn must come within those 10 s. If it does not, the script runs
`tideline compact` there. With --control the thin depot has --compact-every 0, and is not asked.

## The fix

A ballot's owner drafts only once some neighbour has the changes of its own that it held when it opened the ballot. Until then the ballot is quiet, so any other node may outbid it.
At first the thin depot could open one quiet ballot after another, which put off everyone's turn: `TestTheTimerProposesEpochsThoughAllAreStaleBehindAHub` showed that. It now opens no other by itself until those changes have left.

The costs: an epoch that is asked for just after a write waits for a neighbour's word of that write. And a request at the thin depot itself gets 503 after about a minute, where it waited for the whole backlog.

## The test

`TestABacklogOnAThinUplinkHoldsUpNobodysEpoch`, in `internal/replica`.
`lab/bugs/testdata/one-thin-uplink-holds-up-every-epoch` stages it on real nodes.
