# A depot with a new disk stays stale for a minute, if it keeps the superseded values of one that has just restarted

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes an owner that restarts while one of its keepers is away, and another keeper with an empty disk, as after a refounding. That depot answers, marked stale, and is current after about a minute. Nothing is lost.

**Found by:** a tester's lead.

## How it showed

On real nodes it was `fetching superseded values` for 61 s. With nobody else restarted or away, it was current in 2 s.

## The cause

An owner that has restarted may be an old copy, so it sends its list to nobody until all its keepers have said how much they have, or it has waited a minute for them. A keeper fetches from a fellow only while the owner is out of touch.

## The fix

[Segments never change](../135-segments-for-values-kept-aside.md), so any copy is as good as the owner's. A keeper fetches what the catalog names from whichever holder has it, and an owner that has restarted has nothing to vet.

## The test

`TestAKeeperWithAnEmptyDiskNeedsNoOwner` in `internal/replica`.
