# A long Redis command was parsed again from its start after every read

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** Nodes that serve the Redis protocol to a client that sends a command of very many arguments.

## How it showed

`TestHostileFramesEndTheConnection` waited over a minute for the server to hang up, on a busy machine and under the race detector. It took 19 s on a quieter one.

## The cause

A command of 2 MiB comes in at least 128 reads, and in as many as its sender likes. After each, the parser went through all the arguments so far, only to find that more were to come.

## The fix

A session notes how far the command has come, and calls the parser only once it is whole or malformed. The test's limit is unchanged.

## What it cost

One more pass over each command's lengths.

## The test

`TestASessionDoesNotParseACommandAgainForEachPiece` and `TestACommandInManyPiecesIsParsedOnlyWhenItIsWhole` in `internal/server/resp`.

## The review

A length spelt `+5` or `-0`, or one over 2^62, got past the first fix, since the parser takes those. They are now followed too, and the test has them.
