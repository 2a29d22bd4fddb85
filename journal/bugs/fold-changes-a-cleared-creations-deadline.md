# An epoch can take an `expired` entry out of the quarantine, or add one, when the deadline that it went by was another creation's

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes creations of one key at several depots that merge, each with its own `ttl`, and a later write that finds the document expired.

**Found by:** histories 5112 and 4167.

## How it showed

In 5112, D's value was listed as `expired` before a fold, and in no entry after it. The snapshot still had the value, but now as due by its own deadline. In 4167, two entries appeared in the same way.

## The cause

A creation that a write has cleared away goes by the latest deadline of the document that it had merged into, which may lie in another creation. After the fold it went by one of its own.

| History | Before the fold | After it |
|---|---|---|
| 5112 | Another creation's deadline, overruled, so all is listed | Its own, so its value is due |
| 4167 | Another creation's deadline, which takes its values | Its own, contested, so all is listed |

`State.expire` records a contest, and copies such a deadline, only when it gets as far as its loop. In 5112 a transaction was waiting, so it returned at once.
In 4167 the other creation was made after the cleared one's own deadline, and counted as merged with it only because an epoch held both and no clearing. Once the fold held the clearing, nothing said so.

## The fix

In format 9, a fold that ends nothing because something waits now does what one does that is too soon: it records each contest, and copies each deadline that it would drop (`leaveTheCleared`).
It also copies the deadline of a creation that was a companion only by the parent epoch's word (`expiryToInherit`). Other companions' deadlines are not copied, since those must stop counting if the companion is deleted alone.

## The test

`TestAFoldKeepsAClearedCreationListed` in `lab/sim` is 5112, shrunk. `TestAClearedCreationKeepsTheDeadlineOfOneThatAnEpochHadMergedItWith` in `internal/crdt` fails without the second change.
