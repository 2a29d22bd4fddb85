# A zone of one document, written 70 times a second, takes no writes for two minutes when it is moved to a ship at 64 kbit/s

**Status:** open

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: H11, docs/homes.md#moving-a-zone: the pause "is normally one trip".
Expected: a second or so, as with --control, whose writes have no idempotency keys. Got: 128 s, and 926 kB.

## The cause

home/move.go, handOver, closes the zone in the same write that has the last ten minutes' receipts, so all of those cross while it is shut.
Every forwarded write has one, and so does each of the Go client's.

## The test

`lab/bugs/testdata/move-of-a-busy-zone-over-a-thin-link-shuts-it-for-minutes` stages it on real nodes.
