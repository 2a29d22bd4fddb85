# A slow batch set its deadlines by a clock that had been corrected meanwhile, and nothing postponed them

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a batch with a `ttl` that was slow enough to be drafted aside, on a node whose slow clock was corrected during that draft.

## How it showed

A review moved the clock on by two hours while a patch with a `ttl` of one hour was being drafted. The patch was acknowledged, and its document had expired.

## The cause

A draft takes the time once, and may be logged minutes later. The node goes over its unsure deadlines when it learns the time, by their change numbers. The draft had no number yet, so it was missed.

## The fix

A draft is made again if the clock has leapt by over ten seconds against the steady one, or if the node has become sure of the time (`canLog` in `store/aside.go`).

A review read the fix, and found no fault in it.

## What it cost

Such a batch takes up to twice as long.

## The test

`TestASlowWriteGoesByAClockThatIsCorrectedMeanwhile` and `TestASlowWriteSetsNoUnsureDeadlineOnceTheNodeIsSure` in `internal/storage/store`.
