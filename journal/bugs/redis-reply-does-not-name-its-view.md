# A Redis reply does not name its epoch, say that it is stale, or list conflicts

**Status:** given up

**Rank:** 1, wrong answer

**Exposed:** Every Redis client. Send `TIDELINE.VIEW` in one pipeline with a read to learn its epoch and whether it is stale, and use HTTP to see a value that lost.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). The page gave this as a limit. But P70 says that Redis commands keep the promises of the HTTP requests that they stand for, and those include P18 and P25.

## The cause

Redis fixes the shape of each reply.

## The fix

None is possible in version 2 of the protocol. A client reads exactly one reply for each command, and that to `HGET` is one string. Anything added to it would be taken for the value, and anything after it for the next reply.
Version 3 has attributes, which could carry the view for the clients that ask for that version. We tried that with a stand-in server, which put one attribute before the reply to `HGET`:

| Client, in version 3 | Result |
|---|---|
| node-redis 6.4.0 | reads the value |
| redis-py 7.4.0 | `InvalidResponse: Protocol Error: b'\|1'` |
| redis-cli 7.0.15 | `Protocol error, got "\|" as reply type byte` |

So attributes cannot be sent unasked. To send them only on stale replies would break those clients just when their depot is cut off. A command that asks for them would tell a client nothing that `TIDELINE.VIEW` does not.

A second attempt changed the real node. In version 3 it sent the push message `tideline.view`, with the epoch's hash and the stale mark, before each answer about documents:

| Client, in version 3 | Result |
|---|---|
| go-redis 9.24.0 | passes all the tests of `internal/server/resp` |
| node-redis 6.4.0, ioredis 6.2.0 | read the value, alone and in a `MULTI`, and return nothing of the push |
| redis-cli 7.0.15 | reads the value, and prints the push into a pipe only with `--show-pushes yes` |

So it breaks none of those, and marks no answer that their callers get. An application would need code of its own to hear of it, as it does for `TIDELINE.VIEW`, and version 2 would still have nothing.
redis-py and the Java clients were not tried, and one that took the push for the reply would give wrong values. It was not kept.

An error on each stale read, as a Redis replica can give, would reach every client, but breaks the promise that a depot which is cut off goes on answering.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/redis-reply-does-not-name-its-view`, which is expected to fail.
