# A retry by filter leaves a member's lost increment in place of the value that was set over its object, after a clock is mended

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a cut-off depot's fast clock that is put back between two conditional batches, both of which lose, and a retry by filter. Retry such entries by id, in the order of their `change`.

**Found by:** a model testing the fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The retry left `o: {p: 8}` where a text had been set over it, and the text was in no list. To increment `o` and then set `o.q` fails likewise. That breaks Q8 and M6.

## The cause

By reading, `outdate` in `retry_order.go` orders an increment and a set by what they saw only if they have the very same path. Otherwise it goes by their timestamps.

## What was tried

Two fixes of its neighbours took the wrong results in 4,500 random histories with wrong clocks from 776 to about 470, and this is most of the rest. All 500 with right clocks were right.
Case by case does not end. A fix needs one order for all of a writer's lost writes, by their numbers and not their times. That has not been built.

## The test

`lab/bugs/testdata/retry-by-filter-puts-a-members-increment-over-a-later-value` stages it on real nodes, and is expected to fail.
