# Large writes on one HTTP/2 connection starved each other, and were refused after two minutes

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took TLS, a client or proxy that speaks HTTP/2, and more large bodies at once than the node has memory for.

**Found by:** a tester of the clients, by reading.

## How it showed

With room for one batch, twenty-one of 1.1 MB were sent on one connection. None was made. After two minutes each got 400, for a body that had timed out.

## The cause

A connection's requests shared a window of 1 MiB, and one request could fill it. One that waited for memory did so, and the one that held the memory could then never get the rest of its body.
And a request's deadline was put off only after its wait, which in HTTP/2 is too late.

## The fix

Each request has a window of its own, and the connection has room for them all. The deadline is lifted before the wait.

## What it cost

The first windows were [too small for a satellite link](large-batch-by-http2-never-crosses-a-satellite-link.md). That entry has the present sizes and their cost.

## The test

`TestABodyThatWaitsHoldsUpNoOtherOnItsConnection` in `internal/server/httpapi`.
