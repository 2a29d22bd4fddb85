# `EXPIREAT` in a `MULTI` set a deadline that was late by the time until `EXEC`

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took `EXPIREAT` or `PEXPIREAT`, or the option `GT` or `LT`, in a command that waited: in a transaction, or behind other writes.

**Found by:** a tester of the clients, on real nodes.

## How it showed

`MULTI`, `PEXPIREAT k T`, three seconds, and `EXEC` left the key with a deadline 3 s after T.

## The cause

The command became a time to live when it was parsed, and the store counted that from when it made the write. `GT` and `LT` compared a deadline that was worked out at the first of those times.

## The fix

A step of a transaction may have a deadline in place of a time to live. The store turns it into one, or into a delete, with the very time that it stamps the write with. `GT` and `LT` are given that time too.

## What it cost

Nothing.

## The test

`TestADeadlineDoesNotMoveWhileItsCommandWaits` in `internal/server/resp`.
