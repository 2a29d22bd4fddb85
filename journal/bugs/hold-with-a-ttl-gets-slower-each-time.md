# An ordinary key that is claimed with a ttl and released costs its node more each time

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. At one node, claiming an ordinary key with a ttl and releasing it with If-Match costs 0.03 ms more each round (55 ms by round 1,500, against 3 without the ttl); the known issue of this sign lists other triggers only.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D20, and the bound on a write's time. The known issue lost-claims-and-claimed-members-slow-a-document has the same sign, but says that it takes
claims that lose, or ever new fields, or conditional batches, or some deletes with no condition. This has none of those. It is the plain use of a hold.

What a user does: at one node, with no fault and no rival: PUT ?ttl=1h with If-None-Match, then DELETE with If-Match. 1,500 times.
Expected: each round costs the same, as it does without the ttl (the control).
Got: each round costs about 0.03 ms of processor time more than the one before: some 55 ms by round 1,500, against 3 ms.

## The cause

We have not traced it. It was found in format 9, and no longer shows in format 10. Probably each round extended one chain of claims, whose documents the cache could not leave out.

## The fix

No change was aimed at it. In format 10 a release ends its chain. On real nodes a round took 2.0 to 4.6 ms over 1,500 rounds, on a very busy machine.

## The test

`TestClaimsWithDeadlinesCostNoMoreEachTime` in `internal/storage/store` counts the work, and `TestACachedDocumentWithDeadlinesDoesNotGrowWithUse` in `internal/crdt` the entries. `lab/bugs/testdata/hold-with-a-ttl-gets-slower-each-time` stages it on real nodes.
