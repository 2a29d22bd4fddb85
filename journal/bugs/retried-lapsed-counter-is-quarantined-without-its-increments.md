# A lapsed counter that was retried early and has expired again is quarantined as its first value, without its increments, when a late renewal arrives

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a cut-off depot that renews, and an early retry whose document expires or is deleted before the link returns.
Promise: Q3, N1, T4: "If a deadline raced a write that gave longer life, all of the document is listed".

A stock is put as 100, and 30 are taken. Expected: whatever shows or is listed says 70.
Got: an expired entry says {"n": 100}, with no increments, beside one that says 70. Its retry brings the sold 30 back.

With --control there is no retry.

## The cause

new with 314cf400. The retry's Reset in the hidden incarnation "counts only beside its set", but only the list of lapsed values
passes over it (State.resetsHidden, internal/crdt/retry_kept_counter.go). The quarantine does not.

## The fix

`314cf400` was undone, so [such a retry is refused](lapsed-counter-cannot-be-retried-until-an-epoch.md) until the entry is final.

## The test

`TestACounterThatWasSetIsNotRetriedWhileItsDocumentMayComeBack` in `internal/daemon/node`. The reproduction required the retry to succeed, and now also takes its refusal with `conflict`, if that writes nothing and leaves the entry listed.
`lab/bugs/testdata/retried-lapsed-counter-is-quarantined-without-its-increments` stages it on real nodes.
