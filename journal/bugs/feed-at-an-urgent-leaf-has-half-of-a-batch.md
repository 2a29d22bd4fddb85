# At a leaf with urgent prefixes, a wider change feed says "more": false with half of a batch, until the pace brings the rest

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use; a depot's batch with an urgent key and another.
Promise: W1, which docs/changes.md still gives with no exception: the copy then "has all of a batch or none of it".
Expected: both keys or neither, as on f4a07a2b. Got: only the urgent one.

Control: no urgent prefix.

## The cause

431ca662. changesOfBoth (internal/daemon/urgent/wider.go) joins the feeds of two views. If that is meant, W1 needs the exception.

## The fix

The change that caused it was taken back: a wider feed is of one view again. [The bug that it had mended](wider-feed-ends-without-an-earlier-urgent-write.md) was fixed in another way.

## The test

It has no test in Go.
`lab/bugs/testdata/feed-at-an-urgent-leaf-has-half-of-a-batch` stages it on real nodes.
