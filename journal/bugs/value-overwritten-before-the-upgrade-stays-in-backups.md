# A value that two depots retried, and a client overwrote before the upgrade, stays in every new backup of format 10, listed nowhere

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a rare combination; two retries of one entry under f4a07a2b, and a document that is not written again.
Promise: A9, docs/security.md#what-stays-on-disk, which lists no such exception. Only CHANGELOG.md hints at it, and nothing says which documents to write.
Expected: five epochs after the move to format 10, a new backup lacks it. Got: it is still there.

With --control the document is written once more in format 10.

## The cause

cfd26b0c is incomplete. dropOverwrittenTwins (internal/crdt/retry_rings.go) runs only when a document is folded, and the
epoch that moves to format 10 leaves this one as it is.

## The fix

The fold that moves to format 10 decodes every document, and folds those that have had two retries.
That one fold so reads the whole snapshot, and shares no block with its parent unread. It was not measured.

## The test

`lab/sim` holds every such fold to its reference, but has no story of this bug.
`lab/bugs/testdata/value-overwritten-before-the-upgrade-stays-in-backups` stages it on real nodes.
