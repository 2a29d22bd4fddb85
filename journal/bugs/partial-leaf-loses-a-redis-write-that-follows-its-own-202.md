# At a partial leaf, a Redis DEL or HSET that follows an acknowledged claim (202) succeeds and has no effect, so a released hold stays for good

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (a thin link, so that the claim gets 202; the next write goes by Redis).
Promise: S7, S9 and D5; docs/partial-leaves.md: after a 202, until it shows, "a plain write to one of its keys gets 503, over HTTP after 5 s".
Expected: errors from both commands, or else no hold and the slot as it was set.
Got: both answer 0. The hold stays, and the delete is in no list. The slot is gone, and the HSET is quarantined as `deleted`.

--control waits until each claim shows.

## The cause

3553b8e7 is incomplete. checkAwaited (storage/store/awaited.go) lets a write pass if w.client is nil, and Store.Transact, which makes
every Redis write, sets no client.

## The fix

The store checks every write, whoever makes it. A Redis client gets its error at once.

## The test

`TestAPlainWriteFollowsThePartialLeafsOwnClaim` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-loses-a-redis-write-that-follows-its-own-202` stages it on real nodes.
