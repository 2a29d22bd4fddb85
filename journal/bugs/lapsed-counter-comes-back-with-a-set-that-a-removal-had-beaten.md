# An expired counter that is brought back by filter gets a total that it never had, if a removal had beaten a set of it

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a set of a counter that races its removal, a later increment, and an expiry.
Promise: D4, no node shows a value that nobody wrote; K9; N2 and N3.

Expected: {"n": 5}, as it showed. Got: {"n": 105}: the 100 that had lost is written, and the 5 is added to it.

With --control the removal has seen the set.

## The cause

the fix of lapsed-counter-is-added-to-a-set-that-had-lost is incomplete. State.sharesOf lists the beaten set by itself "so that no
increments are added to it", but the retry adds them: leaf.leavesAsItIs (internal/crdt/retry_kept.go) lets any number and count add up, beaten or not.

## The test

`lab/bugs/testdata/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten` stages it on real nodes.
