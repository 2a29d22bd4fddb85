# Withdrawing beaten values held thousands of whole documents in memory, however large they were

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes conflicts on very many large documents.

## How it showed

It was found by reading. One pass then took all of 20 documents of 2 MB each.

## The cause

A pass was bounded by its count of documents alone.

## The fix

A pass also ends once it holds 32 MiB.

## What it cost

Large documents take more passes.

## The test

`TestOnePassOfWithdrawalsHoldsFewLargeDocuments` in `internal/storage/store`.
