# An epoch took a fallen retry off the quarantine, if its document's deadline was unsure

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only builds between `668dc00` and this fix had it.

**Found by:** a tester who attacked the core's latest fixes, on real nodes.

## How it showed

Five depots listed a retry as `lost-claim`. After the next epoch it was gone, though nobody had settled it.

## The cause

A fix for [a fold that lists such a retry](fold-lists-the-fallen-retry-of-a-removed-value.md) had readers list it from the deadline on. A fold does not end a document whose deadline is unsure, and so decided otherwise.

## The fix

That fix was undone, since an entry too many does less harm than one that vanishes. Its bug has since been fixed in the fold instead.

## What it cost

Nothing.

## The test

`TestAnEpochNeitherListsNorUnlistsAFallenRetryOfAnExpiredDocument` in `internal/crdt`, and `lab/bugs/testdata/epoch-unlists-a-fallen-retry-of-an-expired-document` (at `ad775b05`), on real nodes, which runs under `-bugs all`.
