# One Redis transaction can stop every write at a depot for many seconds, or be refused

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a `MULTI` with a write and hundreds of commands that take turns on hashes of thousands of fields. It holds up the depot's other writes for some seconds, and past eight million fields in all it is refused.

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

## The review

Patterns are out of the lock, but every other read still resolves and parses its whole document there. One write and 999 `HLEN`s of a hash of 1 MB held all writers for 18 s on a loaded machine. With 999 `HGET`s or `HINCRBY`s of a hash of 9,000 fields the transaction was refused, though it used to succeed.
Consecutive reads of one key now share a step, and so do consecutive increments, which mends those three (`TestATransactionOfManyIncrementsAndReadsReadsAWideHashOnceForEachKind`). Commands that take turns between keys or kinds are as slow as before, and the reproduction now ends with such a case.
What is left to try is to answer the reads after the commit, from the view that it was staged on.
