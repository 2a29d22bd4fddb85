# When a put races a delete, the fields that it left unchanged are lost if its depot never returns, and in a few rarer cases

**Status:** open

**Rank:** 3, lost data

**Exposed:** The node must never return, or must restart both after an epoch took the put and soon after the swap that brings the delete. That is seconds, or up to ten minutes while it [puts off its upkeep](../740-a-node-that-is-short-of-processor.md#upkeep). The entry still has all that the put changed. [The exact rules](../../docs/formats/rules-merge.md#deletes) list the other cases.

**Found by:** the developer of [the fix for the usual case](put-that-races-a-delete-keeps-no-values.md). The kind and rank are model-labelled.

## The cause

Only the put's own node completes its entry, from values that it still holds. These take them away first, or hide that the write was a put:

| Case | Why |
|---|---|
| It restarts between a swap and the search that follows, and had not saved the values | It saves none if it has not put since its start and an epoch holds its earlier puts. Nor does it at a partial leaf, for a put that comes while it adopts the epoch, beyond 8 MiB, or on a full disk |
| Its disk has gone, or it runs `507aa630` | No other node completes a put |
| The deleter wrote the values itself since the last epoch, and the node flushes or merges its overlay first. That is likely only after a restart, or if the delete has a condition | A table leaves out what its own writer has deleted |
| The delete has a condition, and a plain write to the key's next document replaces the old values before an epoch | They no longer show, even without the delete |
| The node goes on to patch or increment a document that has a deadline, or has lost one since the epoch, even by that put | That edit's Touch takes the slot of the put's. It could name the put in its context, which a fold would have to keep |
| The entry is retried, and an epoch holds that, before the node hears of the delete | The fold drops the put's Touch |
| A counter's increments are retried before that | Its number is left out, since they could count twice |

## What was tried

[Journal 620](../620-completing-a-put.md) has what was built, and the options that lost.

The first case used to take any restart just after the swap. A node that is known to have put now searches before it adopts an epoch too, and saves what it finds ([journal 771](../771-saving-a-put-before-the-swap.md)).
To do that after every restart would put a walk of the backlog before the swap of every returning depot, whether it puts or not. A mark on the disk that a node has ever put would avoid that, and was not built.
No format can mend the second without keeping deleted values for good. But a fold that has both the put and the delete could keep them, and a table could then spare them too.

## The test

`lab/bugs/testdata/put-that-races-a-delete-is-not-always-completed` has the first case with two restarts, and is expected to fail.
