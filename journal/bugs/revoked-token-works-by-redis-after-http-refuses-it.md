# For up to 100 ms, Redis takes a revoked token that the same node has already refused by HTTP

**Status:** fixed

**Rank:** 3, security

**Exposed:** A depot other than the one that revoked the token, for at most 100 ms.

**Found by:** a tester of the core, by the scenario `access` of the check against the promises, at `6b3581b`.

## How it showed

A depot answered 401 by HTTP, and just afterwards gave a document to the same token by Redis.

## The cause

Each server had its own reading of the swarm's tokens, and kept it for 100 ms. A slow reader could also put an older reading in place of a newer one.

## The fix

The two servers share one reading, and it is replaced only by one that began later.

## What it cost

Nothing.

## The test

`TestRedisRefusesATokenAsSoonAsHTTPDoes` in `e2e`, `TestASlowReadingBringsNoRevokedTokenBack` in `internal/server/token`, and `lab/bugs/testdata/revoked-token-works-by-redis-after-http-refuses-it` (at `ad775b05`).
