# A Redis client could have a length that never ends searched again after every byte

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a hostile client of the Redis port. One with no token was held to 16 KiB.

## How it showed

A session kept `*` or `$` and up to 2 MiB of digits, and went through all of them after each read. Sent a byte at a time, that is two million searches of a megabyte.

## The cause

[The session notes how far a command has come](redis-command-is-parsed-again-at-each-read.md) only at the end of an argument, and a length's line had no limit of its own.

## The fix

A length's line may have 32 bytes. A longer one is a protocol error, and ends the connection.

## What it cost

A length with a great many leading zeros is refused, as Redis refuses any.

## The test

`TestALengthThatNeverEndsIsNotKeptToBeSearchedAgain` in `internal/server/resp`.
