# A put destroys a retried value that it only repeats, if the delete which that had raced is not final

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Only builds with the first fix for [a put after a lost delete](second-write-after-a-lost-delete-gets-the-old-fields-and-count.md) had it. No release did.

**Found by:** histories 2176 and 1957 at `6270c029`. The kind and rank are model-labelled.

## How it showed

An edit raced a conditional delete, and was retried. The new document was patched, read and put back. The retried field was then gone, and nothing was listed.
In the other history, a put that left a counter as it was beat another depot's set of it.

## The cause

The put replaced every field of the hidden document, even those that it left unchanged in its own (`editor.replaceDeleted`). To remove a retry's original removes its copy, and a Reset competes as a set.

## The fix

For a field that it leaves unchanged, a put writes no Reset there, and nothing at all if a retry has copied that field. That costs nothing.

## The test

`TestAPutLeavesAloneInAHiddenDocumentWhatItDoesNotChange` in `internal/crdt`.
