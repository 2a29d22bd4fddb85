# A retry by filter brings back a member of an object that a lost batch had removed

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took three lost batches, which added a member, removed the object and made it anew, and a retry of the latest first.

**Found by:** a model testing the fixes to retries on real nodes, in 2 of 1,500 random histories. The kind and rank are model-labelled.

## How it showed

The object had the new member, and also the one that had been removed with the old.

## The cause

[The fix for an outdated removal](retry-by-filter-keeps-the-members-of-a-removed-object.md) went through the members that showed. One that was still listed got no note, so nothing outdated its retry.

## The fix

It goes through the members that the removal had written to, whether they show or not. That changes only what such a retry records, and costs it one look through the object's entries.

## The test

`TestALostRemovalTakesAMemberThatIsRetriedAfterIt`, in `internal/crdt`, has every order, with and without epochs.
`lab/bugs/testdata/retry-by-filter-brings-back-a-member-of-a-removed-object` stages it on real nodes.
