# Each hold of a lock reads its whole history, once two of its claims have come in one millisecond

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a key that was claimed and released thousands of times with no epoch, twice within a millisecond at some point. No claim had to lose.

**Found by:** the model that [played locks against real nodes](../800-playing-locks.md). The kind and rank are model-labelled.

## How it showed

One client took, renewed and released one lock. A hold cost its node 4 ms of a core at first, and up to 31 ms by the 3,750th, in a sawtooth. Release 0.4.0 did the same.

## The cause

A claim in the same millisecond as the one that it follows has its turn delayed. Every later claim on the free key names its writer's last delayed claim.
The cache kept that one for the purpose, but also let it stand in for those before it. A write that names such an entry starts again from the whole document.

## The fix

The cache keeps the claim before it too, which then stands in for the rest (`crdt/cache_abridge_bookkeeping.go`). What a write records is unchanged, and 48 simulated histories had the same hashes before and after.

The 3,750th hold took 7.5 ms, and the first 3,750 took 33 s where they had taken 66, in one pair of runs on a busy machine.
A hold still gets dearer, for another reason: see [what is left](../800-playing-locks.md#what-is-left).

## The test

`TestALockIsNotReadWholeAfterTwoClaimsInOneMillisecond` in `internal/crdt`.
