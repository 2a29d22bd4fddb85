# A conditional write erased beaten values that it had not written over

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who edits documents that have conflicts with a conditional `PUT`, or whose conditional write loses at a depot that lists superseded values.

## How it showed

A conflict arrived between a read and a `PUT` with `If-Match` that changed another field, and the beaten value was then nowhere. Also, a conditional delete that went on to lose had already taken the document's superseded values off its depot's list.

## The cause

The put ended the incarnation, and so named every value in it. And a node forgot the values that a write overwrote as soon as it had acknowledged that write.

## The fix

The put now touches only the fields that it changes: see [the entry on removals](removal-vanishes-under-a-conditional-put.md). A write with a condition takes nothing off the list, since it may yet lose.

A review reran the reproduction, and saw each test fail with its fix undone.

## What it cost

A superseded value that a winning conditional write has overwritten stays listed, and under `conflicts` at its own depot, until it is discarded, a plain write overwrites it, or its 30 days are over.

## The test

`TestAConditionalPutKeepsTheConflictsOfOtherFields` in `internal/crdt`, and `TestAClaimThatLosesLeavesSupersededValuesListed` in `internal/daemon/node`.
