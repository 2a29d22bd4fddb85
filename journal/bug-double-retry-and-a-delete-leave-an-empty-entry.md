# An entry that two depots retry, and that one then deletes, leaves an empty entry

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two depots that retry one entry while out of touch, a delete at one of them, and a document with a `ttl` or an entry that removes a field. Nothing is lost. Discard the empty entry, since a retry of it brings the key back as `{}`.

**Found by:** a tester of retries under load, on real nodes.

## How it showed

Two retries of one entry are one write, so the delete should take both and list nothing. The quarantine had `deleted {}` by the other depot, and kept it through an epoch. Random load met it in 29 of 13,200 histories.

## The cause

This is from reading. `hideEmptyRetries`, in `internal/crdt/copies.go`, hides only a retry that created its document. A retry into a document with a deadline also writes a Touch, which has no twin and so is listed alone. And a removal counts as in sight even when its twin has been deleted.

## The fix

None has been tried. It should hide a retry's Touch, and its creation, once twins stand for all of its copies. The fold must then keep or drop those entries to match.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/double-retry-and-a-delete-leave-an-empty-entry`, which is expected to fail.
