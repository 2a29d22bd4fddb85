# A retry by filter removes a field that had been set again, if its depot's fast clock was mended in between

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a conditional batch that removed a field under a fast clock, and another that set it under a right one, which both lost.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

One client removed a field and then set it to "sailed". After a retry by filter the field was absent, and "sailed" was in no list. Ten of 100 random histories of lost patches went wrong so, each with a removal under the fast clock.

## The cause

[The fix for two values](retry-by-filter-leaves-the-older-value-after-a-clock-is-mended.md) goes by the Removal that a write leaves for a value which is not older. A set left no sign of a removal that it had seen, so only the timestamps ordered the two.

## The fix

From format 11, a set in a conditional batch names a provisional removal that is not older than itself, as it does a value (`editor.mustBeSeenToFollow`), and a retry goes by that name.

A name covers all of a writer's earlier changes in the field. The first version therefore gave none if that writer had a hidden value there, and the bug stayed in that case. The name now goes into the Removal that spares hidden values.
[A set over the object of a removed member](retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md) and [a set over an increment](retry-by-filter-puts-an-increment-over-a-later-value-after-a-clock-is-mended.md) have fixes of their own.
The cache keeps a Removal whose successor has an earlier time, so that a write from an abridged document names the same.

It costs such a set one Removal, with a dot for each writer whose provisional removal of that field is not older. That takes clocks that are out of order, or the same millisecond. Other writes make no more bytes, and one comparison for each Removal in the field.

## The test

In `internal/crdt`, `TestARetryInBulkGoesByWhatLostClaimsHadSeen` and `TestARetryInBulkKeepsASetOverARemovalBesideAHiddenValue` retry three batches in every order, with and without epochs.
`lab/bugs/testdata/retry-by-filter-removes-a-field-that-was-set-again-after-a-clock-is-mended` stages it on real nodes.
