# One odd document stopped the PostgreSQL sink for good

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes a sink into PostgreSQL, and a document with U+0000 or half of a surrogate pair.

## How it showed

With an index on a field, the sink tried the same page every second, and no later change reached the table. Two keys that differed only in U+0000 against `␀` did the same.

## The cause

`->>` refuses a document that has such an escape anywhere. Two keys were stored as one. And every error of the database was taken for a passing one.

## The fix

Those escapes are stored as U+FFFD, and keys are escaped one to one. If PostgreSQL still refuses a page for its data, the sink halves the page until it has found the document. It logs an error, and goes on.

## What it cost

Those characters differ in the table. A refused document [waits](sink-wipes-added-columns-of-rows-that-swap-nothing.md), with its old row or none. A key with `␀` or `␛` is spelt differently than before, so a table that has one must be dropped once.

## The test

`TestNoDocumentStopsThePostgreSQLSink` in `e2e`.
