# A write that missed a deadline can be listed as deleted

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Two depots had to create one key with a `ttl`, and an epoch that lacked the later creation had to expire the earlier. Only the entry's reason was wrong.

## How it showed

Two of 3,000 tales with deadlines listed a write as `deleted`, though nobody had deleted anything.

## The cause

An epoch forgets an expired document. So a write records the first deadline by which an epoch could expire it, and is listed as `expired` if that has passed. It took that from the deadlines that its epoch lacked, and from what their writers had recorded.
A writer that created the key apart had never seen the epoch's own deadline, and so nobody recorded that.

## The fix

A write counts its epoch's own deadline too (`State.earliestDeadline`).

## What it cost

Nothing.

## The test

The tale `epoch-expires-one-of-two-creations` in `lab/sim`.
