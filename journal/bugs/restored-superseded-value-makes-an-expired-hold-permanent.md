# A retry by filter of superseded values brought an expired hold back with no deadline

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took an operator who restored a depot's superseded values by filter, where documents have a `ttl`.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

Two depots patched one field of a hold, each with `ttl=20s`. When it had expired, a retry by filter created the key with the losing value and no deadline, so every later claim got 412.

## The cause

A superseded value keeps no `ttl`, and its retry was a plain patch even if the document was absent.

## The fix

A retry by filter refuses such a value, and says why. A retry by its id still creates the document, with no deadline, as the entry shows.

## What it cost

Nothing tells a document that has expired from one that was deleted, so a deleted one's values are refused too.

## The test

`TestOnlyARetryByIDCreatesTheDocumentOfASupersededValue` in `internal/daemon/node`.
