# A retry by filter brings back a removed object, empty, after a clock is mended

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a cut-off depot's fast clock that is put back among three conditional batches, all of which lose, and a retry by filter. No release had it.

**Found by:** a model testing the fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A client incremented `o.p`, removed `o`, and put the document without it. The retry left `o: {}`. That breaks Q8.

## The cause

It is a regression, from [ordering an overwrite after a member's removal](retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md). By reading, the put now outdates the removal of `o`, and nothing then outdates the increment, which makes the object again.

## What was tried

That fix was narrowed, which mended a loss that it had also caused, but not this. It stays, since the bug that it mends loses a value.

## The test

`lab/bugs/testdata/retry-by-filter-brings-back-a-removed-object-empty-after-a-clock-is-mended` stages it on real nodes, and is expected to fail.
