# A retry by filter leaves the older of two lost values, if its depot's fast clock was mended between them

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took two conditional batches that both lost, of which the first had a clock that was ahead of the second's.

**Found by:** a model testing retries on real nodes. The kind and rank are model-labelled.

## How it showed

One client wrote "loading" and then "sailed". After a retry by filter the field read "loading", and "sailed" was in no list. It is the same at f4a07a2b.

## The cause

A value that its successor had seen outdated nothing once it had been retried. But if the successor was retried first, the older value went by its timestamp, and wrote over it.

## The fix

A lost value has no time to go by, if a lost claim that had replaced it has been retried (`State.wasRetriedOver`). The sign of that is the Removal that every write leaves for a value which is not older than itself.
From format 11, a fold keeps that Removal for as long as the value is listed. Before that, an epoch between the two retries still loses the order.

It costs a retry one look through the field, and a fold one for each settled Removal in a document that has had a retry. Other documents do no more work.

## The test

`TestARetryInBulkGoesByWhatLostClaimsHadSeen`, in `internal/crdt`, has three such batches in every order, with and without epochs.
`lab/bugs/testdata/retry-by-filter-leaves-the-older-value-after-a-clock-is-mended` stages it on real nodes.
