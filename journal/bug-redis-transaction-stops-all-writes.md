# One Redis transaction could stop every write at a depot for as long as its sender liked

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a client that means harm, and may write some key by the Redis protocol.

## How it showed

Behind a `MULTI` with one write and 100 costly `HSCAN`s, a write by HTTP got no answer in 20 s.

## The cause

Every step of a transaction runs while all writers wait, and `HSCAN` matched its pattern there, at the cost of the pattern's length times the names'.

## The fix

Such a step now only keeps its document. The pattern is matched after the commit, and the answer is put in its place in the reply. All the matching of one command or transaction, `SCAN` included, stops after 5 s with an error.

## What it cost

One transaction may match patterns against at most 64 MiB of documents. If a match fails, that one reply is an error and the writes stand, as in Redis.

## The test

`TestAStepMatchesNoPatternAgainstItsDocument` and `TestPostponedAnswersTakeTheirPlacesInATransaction` in `internal/server/resp`. The reproduction is `lab/bugs/testdata/redis-transaction-stops-all-writes`.
