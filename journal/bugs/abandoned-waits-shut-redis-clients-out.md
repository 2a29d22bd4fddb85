# At a depot that was cut off, `WAIT`s whose clients had gone shut every Redis client out

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took an outage, and clients whose sockets time out before their `WAIT` does, 17 times a second.

**Found by:** a tester of the clients, on real nodes.

## How it showed

Eighty workers sent `HSET` and `WAIT 1 0`, gave up after half a second, and connected again. After they had all gone, a lone `HSET` waited 53 s.

## The cause

Nothing read the socket during a `WAIT`, so a hang-up went unnoticed, and the connection kept one of the 1,024 places for a minute.

## The fix

The session reads on while it waits, and keeps what comes for afterwards, up to 2 MiB and within the budget for requests. When the connection ends, so does the wait.

## What it cost

A client that closes only its sending side, as `nc` may, gets the count of copies at once.

## The test

`TestAWaitEndsWhenItsClientHangsUp` and `TestCommandsThatComeDuringAWaitFollowIt` in `internal/server/resp`.
