# A healthy depot can no longer get an epoch while two of its three hubs are on thin links, though five voters of seven hold every write

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: E7 (with a quorum an epoch comes, by itself or on request).

Four depots behind NAT dial three hubs. Two hubs fall back to a downlink of 256 kbit/s. A depot stores 8 MB, and is asked for an epoch.
Expected: 200, as from f4a07a2b and from d23c9b48's parent. Got: 503 "too few could build or fetch the epoch", and no alarm.

## The cause

new in d23c9b48. candidates.HasLeft (internal/replica/voting.go) wants half of the voting neighbours, and those of a depot that
only dials are the hubs, which are no sample of the voters. It never drafts. With --control one hub is slow.

## The fix

A proposer whose neighbours have lacked its changes for a second asks the voters, as `?copies=` does, and drafts once a majority holds them.

The cost is those questions, for at most 5 s in 15 while a ballot is held back, and a sync at each depot that answers. It was not measured.

## The test

`TestTwoSlowHubsOfThreeKeepNoDepotFromAnEpoch`, in `internal/replica`.
`lab/bugs/testdata/two-slow-hubs-keep-a-healthy-majority-from-an-epoch` stages it on real nodes.
