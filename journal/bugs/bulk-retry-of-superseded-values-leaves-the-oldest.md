# When two depots have superseded values of one field, a retry by filter leaves the oldest, and the later one is in no read or list

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. Retrying two depots' superseded values of one field by filter leaves whichever was retried last, not the latest, and the later value is then in no read or list.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Q8, "Where several entries have one field, it leaves the latest value there ... across pages and requests"
[docs/formats/rules-api.md#retrying-an-entry; docs/runbooks/quarantine.md#2-decide].

What a user does: three depots that are out of touch set a booking's berth to 1, 2 and 3 in turn. After an epoch, 1 and 2 are in their depots' lists.
The operator runs `quarantine retry --reason superseded --node NAME`, as the runbook says, once for each of the two.

Expected: berth 2, the later of the entries, in whichever order that is done.
Got: if the later one's depot is named first, berth 1. Both retries settle their entry and refuse nothing, and the 2 is nowhere.

With --control the entries are retried oldest first. Shown in 3 runs of 3.

## The cause

internal/daemon/lists/restore.go, Lists.restoring, writes a plain patch, with none of the ordering of crdt/retry_order.go.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost. Its notes have the value's time, which a later retry by filter goes by.

## The test

`TestRetriesInBulkOfSupersededValuesEndOnTheLatest` in `internal/crdt` states the rule.
`lab/bugs/testdata/bulk-retry-of-superseded-values-leaves-the-oldest` stages it on real nodes.
