# A hold that `EXPIREAT` ended at a depot with a fast clock comes back for hours

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

Once the link was back, every depot showed the hold, with two hours to live.

## The cause

[An earlier fix](fast-clock-turns-a-redis-expireat-into-a-delete-and-keeps-no-value.md) stored the fast clock's present as a time that the client had named.

## The fix

The deadline is the time that the client did name.

## The test

`TestATimeThatHasPassedByAnUncheckedClockIsADeadlineAndNoDelete` in `internal/storage/store`.
`lab/bugs/testdata/hold-that-expireat-ended-comes-back-for-hours-after-a-fast-clock` stages it on real nodes.
