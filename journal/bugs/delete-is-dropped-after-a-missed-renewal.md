# A confirmed plain delete is dropped without trace, if its depot had missed a renewal and so took the document for expired

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: M8 (docs/promises.md#concurrent-writes): if an edit races a delete, the document stays deleted. Also D2, and S9: what a
client has deleted does not show again at its node. T5 makes a write to such a key a racing creation, which a delete is not.

What a user does: a gate pass has a ttl, and the majority renews it. A cut-off depot, which has the pass and has missed the renewal,
revokes it with a plain DELETE after the old deadline, and gets 200. The link returns. No clock is wrong.

Expected: no document, with the renewal quarantined, as happens if the delete is made a second earlier. Or else the delete is listed.
Got: the pass is back on every node, the deleting one too, with all the values that this had seen, and the quarantine is empty.

With --control the delete is made before the old deadline.

## The cause

editor.endAll (internal/crdt/write_delete.go) writes only a clearing for a document that seems expired, even for a delete
(editor.clear, deadline_clearing.go). The renewal voids the clearing, and nothing is left of the delete.

## The fix

From format 10 on, a plain delete of a document that seems to have expired takes it over, as a claim does. If it had been renewed it stays gone, and all of it is listed as `expired`, since the delete was shown none of it.

## What failed on the way

An ordinary End was weighed. Every delete of a key that really had expired would then have destroyed values that are promised to lapse.

## What it cost

A batch with a condition that such a delete had not seen falls, as it does to any delete.

## The test

`TestAPlainDeleteHoldsThoughItMissedARenewal`, in `internal/crdt`. `lab/bugs/testdata/delete-is-dropped-after-a-missed-renewal` stages it on real nodes.
