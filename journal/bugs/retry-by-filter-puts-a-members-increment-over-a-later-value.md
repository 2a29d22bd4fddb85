# A retry by filter leaves a member's lost increment in place of the value that was set over its object, after a clock is mended

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a cut-off depot's fast clock that is put back between two conditional batches, both of which lose, and a retry by filter. Retry such entries by id, in the order of their `change`.

**Found by:** a model testing the fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The retry left `o: {p: 8}` where a text had been set over it, and the text was in no list. To increment `o` and then set `o.q` fails likewise. That breaks Q8 and M6.

## The cause

By reading, `outdate` in `retry_order.go` orders an increment and a set by what they saw only if they have the very same path. Otherwise it goes by their timestamps.

## The fix

The retry of a value already notes what it had seen of each counter beneath it, but `outdate` passed over those notes, which have no time. In format 11 it reads them (`earlierRetries.tookInPlace`).
An object that took the place of a counter now has such a note too. Only a retry does more work, and no read does.

These are chains of lost batches, drawn from twelve edits of one field, and retried by filter. The figures include [the fix for puts on a version](retry-by-filter-empties-a-value-put-on-a-version-after-a-clock-is-mended.md).

| Wrong results | Before | This fix alone | Both |
|---|--:|--:|--:|
| Every pair whose first has a fast clock, in either order, with and without epochs: 948 | 42 | 8 | 0 |
| Random triples with one or two fast clocks: 1,092 | 67 | not run | 2 |

Neither of the two loses a value. One is [a bug that needs no wrong clock](retry-of-a-second-lost-put-brings-back-a-counters-object-empty.md). In the other, two fast batches set a member and removed its object, and a third with a right clock made the object again. The member came back, which has not been traced.

## What was not built

One order for all of a writer's lost writes would not do, since a clock is often mended by a restart, which draws a new writer. To stamp a claim later than all that it had seen would give one order for everybody.
But a wrong clock would then go on affecting a busy document's later writes, which the promises rule out.

## The test

`TestARetryInBulkGoesByTheIncrementsThatAWriteOfAnotherShapeHadSeen`, in `internal/crdt`. `lab/bugs/testdata/retry-by-filter-puts-a-members-increment-over-a-later-value` stages it on real nodes.
