# Increments that had rightly expired were listed in the quarantine

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a counter in a document with a `ttl`, and an epoch at the wrong moment.

## How it showed

In three short stories an increment that was due was listed as `expired`, so a retry would have brought it back.

## The cause

A retry that cleared the document away wrote two entries that a fold put in one slot. And a fold that summed a total forgot that it was due, if the cut had no deadline.

## The fix

A clearing writes nothing to counters, so the first is gone. A fold keeps what is due of a sum whether or not the document has a deadline then.

A review ran the reproduction again, and it holds. It tried no variants.

## What it cost

A counter whose document once had a deadline keeps one small entry, and so misses the fold's short cut.

## The test

`TestIncrementsStayDueThoughTheyAreSummedWithNoDeadline` in `internal/crdt`.
