# A value that shows is quarantined as "deleted" when its document expires, and is missing from the lapsed document, if two depots had retried it

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: two depots that retry one entry while apart, one just after a delete of the key, and an expiry.
Promise: T3, a deadline that had seen a write takes it unquarantined; Q2; Q6; K7.

Expected: an empty quarantine, and {"n": 5} lapsed. Got: the settled entry is back as "deleted", and no lapsed entry has n.

Cause (from the signs): the twin in the deleted incarnation is hidden only while the other stands. When that one expires it is listed
again, and dueIn and onlyIn (internal/crdt/deadline_lapsed.go) then leave the value out of the lapsed entry.

With --control only the depot that deleted retries.

## The cause



## What has been tried

It was found with an increment, and [that case is fixed](increment-that-two-depots-retried-counts-twice-after-an-expiry.md) (`TestAnIncrementThatShowedLapsesThoughItsTwinRacedADelete`). The reproduction now patches the field.

The same mark could hide the twin of a value. But a fold must then drop that twin, and a copy that is gone counts as replaced, which would take a third twin from a document that stands. So it needs a mark on its note too. That has not been built.

## The test

`lab/bugs/testdata/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires` stages it on real nodes.
