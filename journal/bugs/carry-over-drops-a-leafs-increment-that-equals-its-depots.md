# `carry-over` drops a leaf's increment if its depot had added the same amount

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a fork, and `carry-over` from a depot and then from another copy of its side, such as a leaf's folder.

**Found by:** a model testing the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

34 + 1 + 1 read 35, and nothing was printed or listed.

## The cause

A mark knew a document by its version, and a version knows increments only by their sum.

## The fix

A mark names its copy, [whose clock is recorded](carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md). A copy with an increment beyond that clock is listed under that increment's name, so two such leaves get a listing each.

That missed [an increment that the later copy had summed](carry-over-drops-a-compacted-increment-that-equals-a-leafs.md).

## The test

`TestEqualIncrementsOfSeveralCopiesAreEachAddedOrListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-a-leafs-increment-that-equals-its-depots` stages it on real nodes.
