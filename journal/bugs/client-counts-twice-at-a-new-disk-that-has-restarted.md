# One `tideline increment` still counts twice at a node that lost its disk, if the node restarts once more before the repeat comes

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: G1, G10; docs/api.md, "A node that has started on an empty or copied disk since then answers 503 keys_lost".

Expected: keys_lost, and a count of 1. Got: exit 0, and a count of 2.

With --control there is no second start.

## The cause

84bc87d8 is incomplete. Node.keysFrom (internal/daemon/node/node.go) is kept only in memory, and the second start finds an epoch.

## The fix

The moment is kept in the file `keys-from`, which costs one small synced file at a start on a new disk. A date that is damaged, or in the future, counts as now.
Across a restart it rests on the machine's clock, so one that is put forward between the two starts [makes the disk seem older](client-counts-twice-at-a-new-disk-whose-clock-was-put-forward.md).

## The test

`TestAWriteIsNotRepeatedAtANewDiskThatHasRestarted`, in `client`.
`lab/bugs/testdata/client-counts-twice-at-a-new-disk-that-has-restarted` stages it on real nodes.
