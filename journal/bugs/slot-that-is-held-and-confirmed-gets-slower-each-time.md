# A document that is held with a ttl, edited and then confirmed with ttl=never costs its node more each time. It is never deleted

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D20 and Z7. The known issue lost-claims-and-claimed-members-slow-a-document and hold-with-a-ttl-gets-slower-each-time have
the same sign, but other triggers.

What a user does: at one node, with no fault and no rival: a patch with If-Match and ttl=1h, a plain patch, and a patch with
If-Match and ttl=never. Some hundreds of times.
Expected: each round costs the same.
Got: about 0.06 ms more each round: 40 ms by round 700, against 4.

With --control there is no ttl.

## The cause

The plain patch's Touch made an exception of each earlier Expiry of its writer's that had lifted the deadline. The cache cannot leave out what is excepted, so it gained four entries a round.

## The fix

From format 10 on, a Touch makes no exception of a Touch or Expiry that two later ones have superseded. Those hold no value.

That bounded the cache, but the count of steps still grew. The last Expiry but one stood in for the rest, and a Touch that named it had the document read whole. The cache now keeps one more. It costs nothing else.

## The test

`TestClaimsWithDeadlinesCostNoMoreEachTime` in `internal/storage/store` counts the work, and `TestACachedDocumentWithDeadlinesDoesNotGrowWithUse` in `internal/crdt` the entries. `lab/bugs/testdata/slot-that-is-held-and-confirmed-gets-slower-each-time` stages it on real nodes.
