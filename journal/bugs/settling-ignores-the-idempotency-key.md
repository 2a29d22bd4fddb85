# Discards of superseded values ignored the `Idempotency-Key`, and retries took one that had been used

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a discard of a superseded value, or by filter, that was sent twice, or one key for two different requests.

**Found by:** a tester of the clients, on real nodes.

## How it showed

A discard that was sent twice got 200 and then 404, so after a lost answer the Go client reported a refusal. Retries of two values under one key both took effect. A discard of two entries by filter, sent twice with one key, discarded four.

## The cause

Keys were kept only with the writes that they named. A discard of a superseded value writes nothing to the store. A retry's edits depend on what it finds, so it put the id before the key, which made every key a new one. Requests by filter never read the header.

## The fix

Both are now *errands* (`store/errand.go`), whose key stands for their verb and id, among the keys of all writes. A discard first notes its key, with the write that it is to discard, and then takes the value off its list.
A repeat finishes that if need be, and leaves alone an equal value that has lost since. A retry or discard by filter is many writes, and [refuses the header](retry-of-an-entry-ignores-its-condition.md).

## What it cost

A discard of a superseded value with a key takes one sync and one change number, so a full disk refuses it as it does any write. Without a key, or by filter, it is as before.

## The test

`TestADiscardThatIsSentAgainTakesEffectOnce` and `TestAKeySettlesOnlyOneSupersededValue` in `internal/daemon/superseded`, and `TestNoChangeIgnoresAHeaderThatBindsIt` in `internal/server/httpapi`.
