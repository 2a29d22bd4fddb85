# A counter that is added to with If-Match, in a document that is put back with If-Match and a ttl, costs its node more each time. It is never deleted

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D20 and Z7. The known issue lost-claims-and-claimed-members-slow-a-document and hold-with-a-ttl-gets-slower-each-time have
the same sign, but other triggers.

What a user does: at one node, with no fault and no rival: an increment with If-Match, then a read, and a put with If-Match and ttl=1h
of what was read, to renew it. The counter has been set once. Some hundreds of times.
Expected: each round costs the same.
Got: about 0.08 ms more each round: 48 ms by round 600, against 4.

With --control neither write has a condition.

## The cause

A put that changes nothing leaves a Touch with no deadline, which hid the increment's. So the next Touch made an exception of every earlier total. The cache also thinned no Touches of alternating sorts, nor any with exceptions and different deadlines. It gained six entries a round.

## The fix

From format 10 on, a Touch makes no exception of what its own transaction wrote in sight of so early a deadline. The cache thins the two sorts apart, whatever their deadlines. Such writes are smaller than they were.

## The test

`TestClaimsWithDeadlinesCostNoMoreEachTime` in `internal/storage/store` counts the work, and `TestACachedDocumentWithDeadlinesDoesNotGrowWithUse` in `internal/crdt` the entries. `lab/bugs/testdata/counter-beside-conditional-puts-gets-slower-each-time` stages it on real nodes.
