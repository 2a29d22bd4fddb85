# One depot of three with a full disk stops the healthy majority from compacting for five minutes, if over 4 KiB of documents have expired

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. In a swarm of three or four, if one depot's disk is full (or it has no file descriptors) and over 4 KiB of ttl documents have expired, the healthy majority's compaction hangs for minutes with no answer and no alarm.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: E7 and E5: a majority of sure voters is a quorum, and makes epochs (docs/promises.md#voters); POST /v1/epochs answers 200 or 503 (docs/api.md).
A user writes a few hundred small documents with a ttl at a healthy depot. The disk of another depot fills. An epoch is asked for.
Expected: the two healthy depots commit it within seconds, as they do if the third is stopped, or if nothing has expired.
Got: no answer and no epoch for five minutes (301 s, when maxFold runs out), and no alarm at either. It takes a proposer that is not the leading custodian of that epoch, which a hash of the names decides, and under five depots in touch.

## The cause

internal/protocol/lapsed/witness.go, isOnEnoughDisks. Only the leading custodian sends a spool of over 4 KiB, so only it learns that a depot refuses. Any other only polls,
which the full depot answers, so it waits for that depot for ever and never bears witness. It is the same if the third depot is out of file descriptors.
Shown in 4 of 4 runs, and 1 of 1 with four depots. With --control the documents have no ttl.

## The fix

Each custodian has its turn to send, by its rank, and so learns of a refusal. Such an epoch comes 5 s and four folds' time later for each rank.

## The test

`TestAFullDiskHoldsUpNoEpochInWhichValuesLapse`, in `internal/replica`.
`lab/bugs/testdata/one-full-disk-stops-compaction-once-documents-expire` stages it on real nodes.
