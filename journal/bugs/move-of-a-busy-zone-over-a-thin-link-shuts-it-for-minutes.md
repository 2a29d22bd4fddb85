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

## What could be done

Write the receipts while the zone is still open, wait until the successor shows them, and close it with only those that came since. `Homes.succeed` already takes any number of such documents.
The command would then last as long as that transfer, so it needs a way to say that a move is being prepared, and one that is given up must delete its documents. It has not been tried.

## The test

`lab/bugs/testdata/move-of-a-busy-zone-over-a-thin-link-shuts-it-for-minutes` stages it on real nodes.
