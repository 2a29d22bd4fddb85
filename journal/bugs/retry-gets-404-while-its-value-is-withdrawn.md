# The retry of a listed superseded value gets 404, "settled already", if its depot withdraws the conflict just then

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault, and a retry within milliseconds of the withdrawal.

**Found by:** a model tracing a reproduction that failed now and then on real nodes. The kind and rank are model-labelled.

## How it showed

`retried-superseded-value-stays-listed` once got 404 for the id that the list had just given. Nothing was written, and nobody had settled the value. On real nodes, 8 clients that retried 300 values around their withdrawal got 3 to 8 such answers in each of 10 runs, and none with the fix.

That script also failed to stage in 5 runs of 60. It needs the second between a value's listing and its withdrawal, and looked once in 1.1 s and an epoch. So it mostly came near the end of that second, and met this bug too.

## The cause

`Lists.Restore` looks for the value in its document, and only otherwise in the list. The write then refuses a conflict that has gone, whether a client has settled it or its depot has moved it to the list.

## The fix

If the write is refused and the conflict has gone, the retry begins again, and so goes by the list. That costs one more read on a refusal.

## The test

`TestARetryOfAConflictThatIsWithdrawnMeanwhileWritesIt` in `internal/daemon/node` withdraws the value between the two steps, and fails without the fix.
