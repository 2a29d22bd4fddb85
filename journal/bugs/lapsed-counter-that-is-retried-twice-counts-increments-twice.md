# A lapsed counter that is retried, lapses again and is retried again counts its increments twice when a late renewal arrives

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a cut-off depot that renews, and two lapses and retries within one epoch.
Promise: D3, N1: no increment counts twice.

A stock is put as 100, and 30 are taken. Expected: 70. Got: 40 on every node, final.

With --control it lapses and is retried once.

## The cause

314cf400 is incomplete, and allows again what 97a9db79 refused. The second entry is a plain 70, with no Kept.HidesIncrements, so its
retry (internal/crdt/retry_kept.go) resets nothing. By inference the first retry's Reset counts only beside its own set, which has expired.

## The fix

`314cf400` was undone, so [such a retry is refused](lapsed-counter-cannot-be-retried-until-an-epoch.md) until the entry is final.

## The test

`TestACounterThatWasSetIsNotRetriedWhileItsDocumentMayComeBack` in `internal/daemon/node`. The reproduction required the retry to succeed, and now also takes its refusal with `conflict`, if that writes nothing and leaves the entry listed.
`lab/bugs/testdata/lapsed-counter-that-is-retried-twice-counts-increments-twice` stages it on real nodes.
