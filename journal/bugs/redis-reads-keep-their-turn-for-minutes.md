# A few Redis transactions of reads could hold up every read at a node for minutes

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes eight clients for each core, which each read a very wide document 1,000 times in one `MULTI`.

## How it showed

It was found by reading. A read of a document with 100,000 fields takes about 0.1 s, and a transaction keeps its turn until all of its reads are done.

## The cause

Only the size of the reply was bounded, and `HLEN` has a short one.

## The fix

The reads of one command or transaction fail after 5 s together.

## What it cost

Such a transaction gets an error, and must be split.

## The test

`TestATransactionOfSlowReadsIsCutShort` in `internal/server/resp`.

## The review

The test passed with the limit taken out of the session, since it called only the helper. It now submits a transaction, and fails without the limit.
