# `EXPIREAT key 9999999999`, a common way to say "not for a long time", is refused

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: R9, the expiry commands answer as Redis does. Redis 7.0 answers 1, and HTTP takes a ttl that ends at the same time.

Expected: 1. Got: ERR invalid expire time, and the key keeps its near deadline.

With --control the time is 8999999999.

## The cause

internal/server/resp/expire.go compares a time since 1970 with maxTTLMillis, which bounds a duration from now.

## The fix

The bound counts from now, for a time of day too.

## The test

`TestExpireAtTakesAFarTime`, in `internal/server/resp`.
`lab/bugs/testdata/redis-refuses-a-far-expireat` stages it on real nodes.
