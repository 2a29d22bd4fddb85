# Once the retry of a zone's late hold has raced a write, every further retry is told that the home "has already made" it, and to discard the entry, though it never was

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a late grant with a ttl, and a document that is in use.
Promise: Q9 and D2; docs/api.md#writes-that-lost: a retry writes the entry's values afresh. The first refusal itself says "retry this entry again".
Expected: once the document is quiet, the retry is made. Got: 409 "the zone's home has already made a retry of this entry", for as long as the home keeps the key.

With --control nobody writes during the first retry.

## The cause

new with 13c5051b. fitTTL gives the retry a condition, but daemon/node/homes.go, retryAtHome, still uses one idempotency key for every retry of an entry.
The home remembers the 412 under it. The next has another version, so gets idempotency_mismatch, which is taken to mean that the first was made.

## The fix

A home remembers only a grant under that key, and no refusal (`home.OnceOnly`). A home that still runs f4a07a2b remembers it for ten minutes.
The retry of an entry with both an increment and a removal was refused too, and no longer is.

## The test

`TestARetryThatWasRefusedCanBeMadeLaterButOnlyOnce` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/refused-retry-of-a-late-hold-says-that-it-was-made` stages it on real nodes.
