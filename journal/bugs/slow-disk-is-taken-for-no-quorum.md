# A request to compact gets `no_quorum` if the depot's own disk stalls for five seconds, even at a sole voter

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot whose disk takes over five seconds to sync. The request can be repeated, and nothing is lost.

**Found by:** CI, in three tests on real sockets. The kind and rank are model-labelled.

## How it showed

A sole voter opened a ballot, and answered `no_quorum` with nothing folded for it. Its machine's disk was so busy that fetching 369 bytes took up to 9 s.

## The cause

A promise counts only once it is on disk, and the five seconds that a request waits for a quorum included that save. The logs do not time the save, but a simulated stall gives the same answer.

## The fix

A request is not failed for want of a quorum while the node's own vote is being saved. A disk that hangs still ends it after 10 s, as `disk_failed`.

The cost: a true `no_quorum` may come one save later.

## The test

`TestASoleVoterWhoseDiskStallsDoesNotLackAQuorum`, in `internal/protocol/compact`.
