# An entry that two depots retry, and that one then deletes, leaves an empty entry

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two depots that retry one entry while out of touch, a delete at one of them, and a document with a `ttl` or an entry that removes a field. Nothing is lost. A retry of the empty entry brought the key back as `{}`.

**Found by:** a tester of retries under load, on real nodes.

## How it showed

Two retries of one entry are one write, so the delete should take both and list nothing. The quarantine had `deleted {}` by the other depot, and kept it through an epoch. Random load met it in 29 of 13,200 histories.

The test for the fix found two more cases. If a third depot made the delete, the empty entry was listed beside the real one. And if the entry had nothing but removals, the document that the other depot had created for it outlived the delete, as `{}`.

## The cause

Only a retry that had created its document was ever hidden. One into a document with a deadline also writes a Touch or an Expiry, which has no twin, and so was listed alone. A removal counted as something to list, though an incarnation's entry never shows one. And a retry that had only removals noted nothing that made its creation a twin.

## The fix

`internal/crdt/retry_copies_empty.go` hides a retry's Touch and Expiry in a document that was deleted or lost, once twins stand for all of its copies. They stay if their depot has other values there, since they give those a reason and a `ttl`. A fold drops them, unless a copy may yet be listed.
Removals no longer count, and a retry that creates a document with only removals notes that creation, as one of an empty entry does.

The rule is not applied to a document that expired, since each copy expires with its own document. Nor is it to a retry that renewed several merged creations. At first it was, and two tales showed a creation that outlived the delete with its old deadline, and no entry for the renewal that it had lost. So that is still listed, as `{}` with a `ttl`.

A writer has one Expiry in a document. So a renewal that the retry's own Expiry had replaced goes with it, as a value would. At first [an empty put went too](empty-put-vanishes-with-its-depots-retry.md).

## What it cost

Such documents fold to other bytes than before.

## The test

`TestATwinsDeadlineIsNotListedAlone` and the others in `internal/crdt/retry_copies_empty_test.go`. The model now refuses an empty entry for a retry whose values all have twins.
