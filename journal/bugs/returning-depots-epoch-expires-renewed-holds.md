# An epoch that a returning depot proposes expires holds which the majority has been renewing all along

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. An epoch proposed by a depot just back from an 8 s outage pairs its old cut with the present time, so a hold that the connected majority renewed all along (copies=3) reads 404 half a second after a renewal, and is granted to a rival.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: T1 and T2 (docs/api.md#expiry): a document is present before its deadline, and a later ttl renews that.
D5 (docs/promises.md#concurrent-writes): a write that raced nothing takes effect. Also S1. T4 excuses only a renewal
that "arrives after an epoch has expired the document". These were on four voters of five before the epoch was drafted.

What a user does: a client holds a crane, and renews it every half second, with ?copies=3, at a depot that is always in
touch with the majority. Another depot, which never writes that key, loses its link of 15 Mbit/s for 8 s, while the
holder's depot writes half a megabyte. An epoch is asked for at the absent depot just before its link returns.

Expected: the hold lasts. The epoch waits for its proposer to catch up, or is refused.
Got: the epoch expires the hold by the last deadline that the absent depot had heard of. Half a second after a confirmed
renewal the holder reads 404, not stale, and a rival's claim gets 200, so the crane is granted twice within its ttl.
Every renewal since the outage began is quarantined as `expired`. This takes every hold in the swarm whose ttl is
shorter than that one depot's outage, and whose renewals it has yet to receive.
It needs no operator, and no outage: with three depots on --compact-every, it also happened when the turn fell to one
that was a few seconds behind on a link of 600 kbit/s (seen once).

## The cause

Compact.draft (internal/protocol/compact/sharing.go) names the proposer's own clock as the cut as soon as a
quorum has promised, and promises overtake the backlog. Compact.newDraft (ballots.go) pairs that old cut with the present
time, by which the fold expires documents. Neither leadBallot nor Request asks whether the node has caught up
(readySince guards only the opening of a ballot by the timer), and no voter objects to a cut that lacks what it holds.

It showed in 7 runs of 7, in the first outage. With --control the epoch is asked for once the backlog has arrived.

## The fix

A draft that moves the time on gets no hash until a majority has found that it expires nothing which they know to be renewed. After an objection, the next draft keeps the parent's time. [Entry 351](../351-an-epochs-time-and-its-cut.md) has the options and the cost.

## The test

`TestAnEpochFromADepotThatIsBehindExpiresNoRenewedHold`, in `internal/replica`. `TestAnEpochAmidRenewalsKeepsItsTime` shows that renewals which are merely on their way hold nothing back.
`lab/bugs/testdata/returning-depots-epoch-expires-renewed-holds` stages it on real nodes.
