# On a link of 1 Mbit/s, a transaction that reads ten large documents is cut off each time

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Z11, only "a client that reads none for 30 s is dropped" [docs/redis.md#what-differs-from-redis].

Expected: the whole reply of 10 MB, in about 90 s.
Got: the connection is closed part way, though the client reads all the time.

With --control the link has 10 Mbit/s.

## The cause

internal/server/resp/session.go, flush sets one deadline of 30 s for all that it has to send, which may be 16 MiB.

## The fix

A write that reaches its deadline goes on if the client took any of it.

## The test

`TestAClientThatIsStillReadingIsNotDropped`, in `internal/server/resp`.
`lab/bugs/testdata/redis-drops-a-client-that-is-still-reading` stages it on real nodes.
