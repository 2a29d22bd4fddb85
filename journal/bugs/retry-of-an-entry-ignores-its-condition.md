# A retry of a quarantine entry ignored its condition, and so replaced a final claim

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a client that sent `If-Match` or `If-None-Match` with a retry or a discard, as the Go client's options allow.

**Found by:** a tester of the clients, on real nodes.

## How it showed

The loser of a crane retried its entry with `If-None-Match: *`, to take the crane only if it was free. It got 200, and the winner's final hold was replaced on every node.

## The cause

Each handler read the headers that it knew, and only the batch refused the others. So every other route ignored them: discards, indexes, tokens and members too.
In the same way a retry or discard ignored its body, and a switch such as `unlisted=1` read as off.

## The fix

The table of routes names the headers that each honours. A request that changes anything gets 400 if it has another of `If-Match`, `If-None-Match`, `If-Unmodified-Since`, `Content-Range` and `Idempotency-Key`.
A retry or discard with a body, and a switch with an unknown value, get 400 too. Reads still ignore conditions, since browsers send them unasked and a read changes nothing.

## What it cost

A client that puts an `Idempotency-Key` on every request must leave it off the operator's requests, and off retries and discards by filter.

## The test

`TestASettlementWithTermsThatItCannotKeepChangesNothing`, `TestNoChangeIgnoresAHeaderThatBindsIt` and `TestAMisspeltSwitchIsNotTakenForOff` in `internal/server/httpapi`.
