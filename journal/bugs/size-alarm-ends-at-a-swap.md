# The alarm for an oversized document ended at a swap, though the document was as large as before

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a merge that passed the limit while an epoch was being folded. The alarm came back at the next read or epoch.

**Found by:** a tester of the core, on real nodes, as a breach of P68 in the scenario `oversize`.

## How it showed

A node had read a document of 1.4 MB, and raised its alarm. It then swapped to an epoch that lacked one of the two writes, and the alarm ended.

## The cause

A swap replaced the node's list of oversized documents with the epoch's, which knows nothing of later changes.

## The fix

A swap adds the epoch's list to the node's. The node then reads each document that the epoch does not list, and forgets those that have shrunk.

## What it cost

One read of each such document after a swap, in the background.

## The test

`TestTheSizeAlarmOutlastsAnEpochThatLacksItsCause` in `internal/replica`.
