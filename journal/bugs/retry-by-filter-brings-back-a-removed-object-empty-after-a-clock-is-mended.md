# A retry by filter brings back a removed object, empty, after a clock is mended

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a cut-off depot's fast clock that is put back among three conditional batches, all of which lose, and a retry by filter. No release had it.

**Found by:** a model testing the fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A client incremented `o.p`, removed `o`, and put the document without it. The retry left `o: {}`. That breaks Q8.

## The cause

It is a regression, from [ordering an overwrite after a member's removal](retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md). By reading, the put now outdates the removal of `o`, and nothing then outdates the increment, which makes the object again.

## The fix

A retry now finds that the removal had seen the increment, by [the same notes as for a value](retry-by-filter-puts-a-members-increment-over-a-later-value.md).

## The test

`TestARetryInBulkBringsBackNoObjectThatALostClaimRemoved`, in `internal/crdt`. `lab/bugs/testdata/retry-by-filter-brings-back-a-removed-object-empty-after-a-clock-is-mended` stages it on real nodes.
