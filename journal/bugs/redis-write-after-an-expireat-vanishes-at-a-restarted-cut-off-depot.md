# A Redis write just after an `EXPIREAT` in the past vanishes, at a depot that has restarted while cut off

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

`EXPIREAT` and `HSET` in one pipeline both answered 1, and the new value showed nowhere.

## The cause

[An earlier fix](fast-clock-turns-a-redis-expireat-into-a-delete-and-keeps-no-value.md) gave the document 1 ms to live, so the next command patched it, and expired with it.

## The fix

The deadline is the time that the client named, though that lies before the write.

## The test

`TestATimeThatHasPassedByAnUncheckedClockIsADeadlineAndNoDelete` in `internal/storage/store`.
`lab/bugs/testdata/redis-write-after-an-expireat-vanishes-at-a-restarted-cut-off-depot` stages it on real nodes.
