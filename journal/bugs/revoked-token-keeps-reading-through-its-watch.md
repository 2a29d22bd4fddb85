# A revoked token went on reading through its open watch

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes a watch with documents, whose client reads slowly.

## How it showed

After its token was revoked, a watch delivered about 730 documents with values that were written later.

## The cause

The token was checked once for each event. One event can name thousands of keys, and is read and sent in parts, as fast as the client takes them.

## The fix

The token is checked before each part is sent, after its documents have been read.

## What it cost

One lookup of the token for each part.

## The test

`TestARevokedTokensWatchEndsInTheMiddleOfAnEvent` in `internal/server/httpapi`.

## The review

The reproduction holds, and the test fails without the check. Every write to a stream goes through it, a live query's first page and keep-alives included.
