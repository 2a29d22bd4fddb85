# A leaf deletes its unsent urgent writes, if both copies of `urgent/share` are missing

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes the loss of two small files. The first was never mended.

**Found by:** a model reading the code of lanes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

With both files removed, an acknowledged write never reached a depot.

## The cause

No share was taken to mean that the lane had never had a client.

## The fix

A lane's store is deleted only once its writes have left. The share is saved again at each start, which mends a bad copy. [Journal 392](../392-a-lane-keeps-its-store.md) has the options and the cost.

## The test

`TestALanesWritesOutliveTheRecordOfItsPrefixes` in `e2e`.
