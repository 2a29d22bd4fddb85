# After a homecoming, a depot's list of lapsed values can lack the note that a late delete had taken them

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a delete that comes after an epoch has forgotten its document, and a homecoming that folds it. No value is lost, but one that was deleted in time could stay listed as lapsed. Look through lapsed values before you retry them by filter.

**Found by:** history 6937 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A homecoming folded a late delete of a forgotten document. The reference handed out a retraction for each of the four writers that the delete had seen. When the epoch showed, no disk had one of them under its depot's name. No wrong list was seen, since the history stops there.

## The cause

Such retractions are new with [the fix for a cancelled booking](cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused.md). Unlike a value, one can name changes that lie beyond the cut.
A trace showed that the cut held nothing at all of that writer, and so not its name either. `byDepot.name` then gave the retraction to each folder's own depot. The homecoming, which was first suspected, had no part in it: every slice of a bundle has the writers' names.
Nothing of such a writer's had lapsed, so no list lacked a retraction that it needed. The folders' lists got one that was not theirs.

## The fix

A fold retracts nothing of a writer of which the parent epoch holds no change. It costs one look at the cut for each writer that a late delete had seen.

## The test

`TestALateDeleteRetractsNothingOfAWriterThatNoEpochHasHeld`, in `internal/crdt`.
