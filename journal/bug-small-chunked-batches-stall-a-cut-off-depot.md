# Eight tiny batches that waited for copies stalled other writes and queries at a depot that was cut off

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took clients that send no `Content-Length`, as Node.js does by default, and that ask for `?copies=` in an outage.

**Found by:** a tester of the clients, on real nodes.

## How it showed

Sixteen clients each sent a batch of 70 bytes with `?copies=2&wait=10s`. Only eight were made at first. A tiny put, a query and a put of 100 KB, none of which asked for copies, each took 19 s.

## The cause

A body of unknown length reserved its route's whole limit, which for a batch is an eighth of the memory for large bodies. It kept that until it was answered, and so through its wait for copies.

## The fix

The first 64 KiB of such a body are read without a reservation, as a body of that declared length is. A longer one gives back what it did not need once it has all come.
Every write gives back the rest before it waits for copies.

## What it cost

A large body of unknown length holds 64 KiB while it waits for its turn.

## The test

`TestAWriteThatWaitsKeepsNoMemoryThatItDoesNotUse` in `internal/server/httpapi`.
