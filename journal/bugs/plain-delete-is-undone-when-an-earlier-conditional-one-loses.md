# A confirmed delete with no condition is undone, and listed nowhere, if it followed a conditional delete that then loses

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: M10 (docs/formats/rules-merge.md#deletes): "A delete with no condition also takes for good what an earlier conditional
delete of the key had taken at its depot. So those values do not come back if that one then loses." Also D2, M8 and S9.

What a user does: a cut-off depot deletes a booking with If-Match. As that may yet lose, the client then deletes it with no
condition, and gets 200. The majority had patched another field with If-Match just before. The link returns.

Expected: no document, with the majority's patch quarantined as deleted.
Got: the whole document is back on every node, final after an epoch. Only the conditional delete is listed.

With --control the conditional delete is left out.

## The cause

editor.endAll (internal/crdt/write_delete.go) calls endAgain only if len(ed.roots) > 0, that is if the key was created
again in between. On a key that reads as absent, the plain delete writes no entry at all.

## The fix

From format 10 on, a plain delete ends again what only a provisional delete has ended, whether or not the key has a document (`editor.endAll`). In a batch with a condition it stops once 32 deletes have.

## What it cost

One End where there was no entry.

## The test

`TestAPlainDeleteHoldsThoughAnEarlierOneLoses`, in `internal/crdt`. `lab/bugs/testdata/plain-delete-is-undone-when-an-earlier-conditional-one-loses` stages it on real nodes.
