# One Redis transaction can stop every write at a depot for many seconds, or be refused

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a `MULTI` with a write and hundreds of commands on hashes of thousands of fields, or with costly patterns.

## How it showed

Behind a `MULTI` with one write and 100 costly `HSCAN`s, a write by HTTP got no answer in 20 s.

## The cause

Every step of a transaction ran while all writers waited. Each resolved and parsed its whole document there, and `HSCAN` matched its pattern too.

## The fix

A transaction that proves slow is [drafted with no lock](batch-on-a-wide-document-stops-all-writes.md), so only the writes to its own keys wait for it, and none is refused for its documents' width. Its steps then run twice, so each command keeps its own answer, and the last one counts.
That also lets commands of one kind on one key share a step though commands on other keys come between them.
Patterns are matched after the commit. All the matching of one command or transaction, `SCAN` included, stops after 5 s with an error.

## What it cost

One transaction may match patterns against at most 64 MiB of documents. If a match fails, that one reply is an error and the writes stand, as in Redis.
Commands of different kinds that take turns on one wide hash still cost their own client as much as they would one by one. 200 `HINCRBY`s and 200 reads in turn, on 60,000 fields, took 10 s, while a write to another key waited at most 0.2 s.

## The test

`TestATransactionThatTakesTurnsBetweenWideHashesReadsEachOnce`, `TestASlowTransactionAnswersEachCommandOnce` and `TestAStepMatchesNoPatternAgainstItsDocument` in `internal/server/resp`, and `TestASlowWriteHoldsUpOnlyTheWritesToItsKeys` in `internal/storage/store`.

## The review

A review of the first fix, which only took patterns out of the lock, found that one write and 200 `HGET`s of two wide hashes held all writers for 8 s, and was then refused. The reproduction now ends with that transaction.

A later review ran the reproduction again, and saw the tests of shared steps and of repeated answers fail without their fixes. What it found in drafting aside is told with [the same bug over HTTP](batch-on-a-wide-document-stops-all-writes.md).
