# After a homecoming, a depot's list of lapsed values can lack the note that a late delete had taken them

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a delete that comes after an epoch has forgotten its document, and a homecoming that folds it. No value is lost, but one that was deleted in time could stay listed as lapsed. Look through lapsed values before you retry them by filter.

**Found by:** history 6937 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A homecoming folded a late delete of a forgotten document. The reference handed out a retraction for each of the four writers that the delete had seen. When the epoch showed, no disk had one of them under its depot's name. No wrong list was seen, since the history stops there.

## The cause

Such retractions are new with [the fix for a cancelled booking](cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused.md). Unlike a value, one can name changes that lie beyond the cut, as all of one writer's to that document did here.
By inference, the shard's folders did not yet know that writer's name. `byDepot.name` (`internal/storage/store/lapsed.go`) then gives the retraction to the folder's own depot. That has not been confirmed.

## What could be done

Hand out no retraction for a writer of which the parent epoch holds nothing, since nothing of its can have lapsed. No fix has been tried.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
