# A Redis reply does not name its epoch, say that it is stale, or list conflicts

**Status:** given up

**Rank:** 3, broken promise

**Exposed:** Every Redis client. Send `TIDELINE.VIEW` in one pipeline with a read to learn its epoch and whether it is stale, and use HTTP to see a value that lost.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). The page gave this as a limit. But P70 says that Redis commands keep the promises of the HTTP requests that they stand for, and those include P18 and P25.

## The cause

Redis fixes the shape of each reply.

## The fix

None is possible in version 2 of the protocol. A client reads exactly one reply for each command, and that to `HGET` is one string. Anything added to it would be taken for the value, and anything after it for the next reply.
Version 3 has attributes, which could carry the view for the clients that ask for that version. That has not been built.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/redis-reply-does-not-name-its-view`, which is expected to fail.
