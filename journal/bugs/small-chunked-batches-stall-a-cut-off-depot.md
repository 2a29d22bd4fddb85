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

A body is read 64 KiB at a time, and pays for each piece once that has come, so a small one pays nothing. Only if that pool is empty does it wait for all that it may yet need, from a second one,
and it then gives back what it did not use. Every write gives back all of its part before it waits for copies.

The first fix spared only the first 64 KiB, so eight longer uploads that stalled still held up every large write for two minutes.

## What it cost

A large body holds 64 KiB while it waits for its turn. The two pools share the 128 MiB that the one had.

## The test

`TestAWriteThatWaitsKeepsNoMemoryThatItDoesNotUse` and `TestUploadsThatStallHoldOnlyWhatTheyHaveSent` in `internal/server/httpapi`.
