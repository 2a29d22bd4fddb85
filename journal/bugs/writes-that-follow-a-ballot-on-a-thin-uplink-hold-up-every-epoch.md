# A depot on a thin uplink still stops the whole swarm's compaction, if it takes its backlog in the seconds after it opens a ballot

**Status:** open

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

cbb8a6de and d23c9b48 are incomplete. Compact.draft (internal/protocol/compact/sharing.go) waits until heldThen has left, and then
cuts at store.Clock(), which has all that was written during that wait. With --control the 8 MB are stored before the ballot.

## The test

`lab/bugs/testdata/writes-that-follow-a-ballot-on-a-thin-uplink-hold-up-every-epoch` stages it on real nodes.
