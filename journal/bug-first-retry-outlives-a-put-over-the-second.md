# A value that was retried twice shows again, if the document in which a client removed it loses

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a retry that seems to have lost and is made again, and an epoch that then lets the first stand. The put that removed the value is listed as `lost-claim`, so nothing is lost.

**Found by:** history 8067.

## How it showed

A retried an entry, into a document that lost to B's claim. It retried it again, into B's document, where a put at B removed the value. An epoch that lacked B's claim then made A's document stand and B's lose. The value showed, although [two retries of one entry are the same write](../docs/promises.md#rarer-limits).

## The cause

The put removed only the second retry, in B's creation. That creation has lost, and the put is listed with it, so the removal is not carried over to the first retry. This is read from the shrunk history, and was not followed through the code.

## What is left to try

It must first be decided whether a put that is itself listed as lost should still remove anything. If not, the promise and `lab/model` need that exception.

## The test

`lab/bugs/testdata/first-retry-outlives-a-put-over-the-second` is expected to fail.
