# One read showed part of each of two rival batches, while a peer's claims were being judged

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It could happen with no fault, on contested keys under load.

## How it showed

A rival batch arrived during a local batch's fsync, and the node was judging another claim when that ended. One view then had berth 1 for Bea, and berths 2 and 3 for Ada.

## The cause

There was one replay. While it was busy with a peer's spans, the node's own transactions showed with no verdict, and so stood.

## The fix

A replay can be forked in constant time. A peer's spans are judged on a fork (`view/admit.go`), while the original goes on judging the node's own transactions for every view. The fork judges those again as it takes over. No view skips the judge any more.

Making the write wait for the judge would have held every client up for a backlog.

## What it cost

An own transaction that is made during a peer's judgement is judged once more.

## The test

`TestNoViewShowsABatchThatHasNotMetItsRivals` in `internal/storage/store`.
