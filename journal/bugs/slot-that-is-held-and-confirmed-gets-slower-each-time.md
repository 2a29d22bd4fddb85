# A document that is held with a ttl, edited and then confirmed with ttl=never costs its node more each time. It is never deleted

**Status:** open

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

not traced to the end. By reading, abridger.thinLifetimes (internal/crdt/cache_abridge_bookkeeping.go) drops an Expiry only
if the next has the same lists (lifetime.namesAs) and its transaction shows nothing, so the cached document keeps each round's.

## The test

`lab/bugs/testdata/slot-that-is-held-and-confirmed-gets-slower-each-time` stages it on real nodes.
