# A zone's late grants that increment one field and remove another are listed, but every retry of the entry gets 409

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over and two late grants of one document.
Promise: H14, Q4: "A retry goes through the home, as a patch, an increment or a delete".

The old home counts a lift and releases the crane, while its zone is taken over.
Expected: the retry leaves {"lifts": 11}. Got: 409 "a patch cannot write the null at /holder", and nothing is written.

With --control the holder is set, not removed.

## The cause

b66b617f now lists increments and removals in one entry. EditsToRetry (internal/daemon/lists/edits.go) gives any entry with
increments to editsFor (restore_home.go), which was made for lapsed values and takes a null for a value.

## The fix

Only the retry of a value that was kept aside refuses a null. In a quarantine entry it is a removal.

## The test

`TestARetryInAZoneRemovesFieldsBesideItsIncrements` in `internal/daemon/lists`.
`lab/bugs/testdata/late-increment-beside-a-removal-cannot-be-retried` stages it on real nodes.
