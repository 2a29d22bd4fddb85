# A late edit of a hold that has lost is listed as `deleted`, and not as `lost-claim`, if a homecoming has dropped that hold as released

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a hold that one depot claimed and released and that lost in a homecoming, and another depot's edit of it which that epoch lacks. The edit is listed whole, and only its reason is wrong.

**Found by:** history 7576 of CI's 9,600. The kind and rank are model-labelled.

## The cause

A homecoming leaves no trace of a [released claim](../../docs/promises.md#released-claims) in its epoch (`State.DropReleased`). An edit of an incarnation that the cut covers and the snapshot lacks is taken to have raced a delete, since only what has ended is ever forgotten.
Here the release did race the edit, but it lost with its claim.

No fix has been tried. A mark for each dropped hold would tell the two apart, and would put back into the epoch much of what the drop is there to save. The documents could instead say that such a hold counts as deleted, as a discarded one does.

## The test

`lab/bugs/testdata/late-edit-of-a-released-claim-is-listed-as-deleted` stages it in the merge alone, and is expected to fail.
