# 16,384 silent connections kept every client out of the HTTP API

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took someone who can reach the API port, with no token, or clients whose pools kept that many connections open.

## How it showed

A review lowered the limit and filled it with connections that sent nothing. A write then waited two minutes, and the connections could have been renewed for ever.

## The cause

The limit that [bounds the memory of requests](requests-in-flight-have-no-memory-bound.md) went to whoever came first.

## The fix

At the limit, the connection that has gone longest without an authorised request in hand is closed, once that is over a second (`httpapi/connections.go`). If all are in use, others wait as before.

A review read the fix, and found no fault in it.

## What it cost

At the limit, a client may find that a pooled connection has been closed just as it sends a request. A flood of new connections can still delay others. The Redis port is unchanged.

## The test

`TestConnectionsThatAskForNothingGiveWay` and `TestClientsBeyondTheLimitOnConnectionsWaitTheirTurn` in `internal/server/httpapi`.
