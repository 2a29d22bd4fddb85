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

A value that a removal had beaten lapses in an entry of its own, which says so. A retry by filter refuses that, and it stays listed. Each lapsing value costs the fold one more search.

At first the value only gave way to the increments. It then still came back if there were none.

## The test

`TestALapsedDocumentComesBackWithoutWhatHadLost` in `internal/crdt`. `lab/bugs/testdata/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten` stages it on real nodes.
