# A wider feed at an urgent leaf says "more": false with the leaf's later write, and without its earlier urgent one

**Status:** open

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use; an urgent write between two pages.
Promise: W1: the copy then equals the node's documents at one moment. B7 and S9: a client's feed has its own writes.
Expected: hold/1 is released. Got: it is still held, beside a manifest that was written after its release. The next poll brings it.

Control: no urgent prefix.

## The cause

431ca662's fix of wider-feed-lacks-a-leafs-own-urgent-writes is incomplete. On the bulk's turn, changesOfBoth
  (internal/daemon/urgent/wider.go) gives the bulk's `more`, and does not ask whether the lane has more.

## The test

`lab/bugs/testdata/wider-feed-ends-without-an-earlier-urgent-write` stages it on real nodes.
