# An edit shows in spite of a delete that it raced, if an epoch has brought back a creation that was quarantined when the delete was made

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Rare: a plain creation must lose to a provisional claim, the key be created again and deleted, and an epoch then overturn the claim. An edit that raced the delete stays in the restored document, and is not listed. Nothing is lost.

## How it showed

The check against the promises met it in `access`, seed 822574, on the key `mix/holds/29/`, as a breach of P39 and P27. There were three nodes, and no fault.

1. d0 created the key, and d2 claimed it. The claim stood, and d0's creation was listed as `lost-claim`.
2. d2 gave the key up, and created it again without a condition. d0 read that document, and deleted it.
3. An epoch held d0's creation and not the claim, which therefore lost. d1 lacked the delete, so it showed the two creations merged, and patched that document.
4. d0 then showed the patch, though it raced d0's delete of a document in which both had been shown the same value.

## The cause

This is read from the behaviour, and has not been traced in the code. The delete ends only the creation that showed. The patch goes with the older one, which the epoch brought back, and so it survives with that.

It can be argued that this is right, since the document does not stay deleted in any case. But P39 makes no such exception, and nor does `docs/promises.md`.

## The fix

None has been tried. An edit of a merged document could fall if a delete that it raced ends any creation that it was shown. That must not quarantine edits that race nothing.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/edit-outlives-a-delete-in-a-creation-that-came-back`, which is expected to fail.
