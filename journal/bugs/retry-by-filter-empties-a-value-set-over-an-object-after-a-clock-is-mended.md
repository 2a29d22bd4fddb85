# A retry by filter leaves `{}` in place of a value that was set over an object, if a fast clock was mended in between

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a conditional batch that removed a member under a fast clock, and another that set or removed its object under a right one, which both lost.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

One client removed `state.crane` and then set `state` to "sailed". After a retry by filter the field read `{}`, and "sailed" was in no list.
It is what is left of [the same loss within one field](retry-by-filter-removes-a-field-that-was-set-again-after-a-clock-is-mended.md). That fix took the wrong results in 400 random histories from 70 to 80 down to 10 to 14, and there are none with right clocks.
One longer history was right before it and wrong after, in one order of its entries: remove `o` two hours ahead, remove `o.p` one hour ahead, and remove `o` at the right time.

## The cause

A set named only the removals of its own field. It left no sign that it had seen a member's, so timestamps ordered the two, and the member's removal made the object again.

## The fix

From format 11, where a conditional batch removes a field, it also names that field's provisional removals that are not older than itself (`editor.removeThose`).
It costs no entry, and at most a dot for each of their writers. That takes clocks that are out of order, or the same millisecond.

The first version wrote those names in a Removal of their own. A transaction has one slot for both, so that one replaced the list of hidden values which the other spared, and removed them. It also missed a put that leaves the object out.
[A put on a version](retry-by-filter-empties-a-value-put-on-a-version-after-a-clock-is-mended.md) removes no member that has gone, and is still open.

## The test

In `internal/crdt`, `TestARetryInBulkGoesByTheRemovalsThatAnOverwriteHadSeen` retries the two in either order, with and without epochs. `TestFollowingARemovalSparesAHiddenValue` fails with the first version, and `TestPutsOnVersionsStaySmallBesideAFastClocksRemovals` counts entries.
`lab/bugs/testdata/retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended` stages it on real nodes.
