# An expired counter that is brought back by filter gets a total that it never had, if a removal had beaten a set of it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a set of a counter that races its removal, a later increment, and an expiry.
Promise: D4, no node shows a value that nobody wrote; K9; N2 and N3.

Expected: {"n": 5}, as it showed. Got: {"n": 105}: the 100 that had lost is written, and the 5 is added to it.

With --control the removal has seen the set.

## The cause

The beaten set was listed by itself, but a retry by filter let any number and any increments add up.

## The fix

In a retry by filter, a number that had lost gives way to increments that showed alone, whichever is retried first (`editor.removeBeatenSet` and `earlierRetries.outdate`). No other write pays.

## The test

`TestALapsedDocumentComesBackWithoutWhatHadLost` in `internal/crdt`. `lab/bugs/testdata/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten` stages it on real nodes.
