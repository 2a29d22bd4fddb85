# A write at a cut-off depot erases that depot's fields from a merged document that has not expired

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes two depots that create one key at once, the later with a longer `ttl` or with `never`, and a write at the first, which has not heard of the second, once its own `ttl` has run out.

## How it showed

Two creations had merged, and an epoch showed both with a long life. The first one's depot found its own expired, and patched the key. Its cargo left the document everywhere, and was in no list.

## The cause

A clearing is judged by the deadline of its own creation, unless some renewal has named both.

## The fix

A plain creation that was made before another's time ran out had merged with it, whoever knew of that. So had two that an epoch has shown as one. A clearing is now judged by such a *companion's* deadline, if that was set later and is longer (`crdt/deadline_clearing_trial.go`).
If it was set earlier, it contests the shorter one, and the values are listed. If the companion has been cleared too, both stay cleared, and no fold takes either before the longer deadline.

Three earlier drafts failed, and each lacked one of these:

- An Expiry lists the companions that its writer saw cleared away. Otherwise a later renewal revives a document that had expired.
- A reader goes by [the deadline that clearings go by](writes-to-an-expired-key-are-listed-at-once.md). Otherwise a write may not show at its own depot.
- A companion's deadline counts for one clearing's incarnation at a time, the longest-lived first. So no verdict rests on itself.

Fresh tales broke this draft twice more. A document that had once been permanent contested those that came after it. And a companion that had lost to a claim stopped contesting once a fold said so. Both are mended.

Two depots that are apart may each keep replacing a document as it expires. If their documents overlap all the way, they meet as one document that was renewed all the way. We tried to revive only the last, but a fold drops void clearings, and would have revived one more each time.

A review played some 100,000 stories, in which whatever an epoch had shown must stay shown or listed. The revival held, but [the listing did not outlast a renewal](renewal-erases-the-listed-half-of-a-document.md).

## What it cost

One list in an Expiry, which is nearly always empty. A key that has clearings sorts its incarnations when it is read. With 1,000 of them, one run on a busy machine took 2.7 ms, against 1.5 ms before.

## The test

`TestACreationLivesAsLongAsOneThatItMergedWith` and the rest of `clearing_trial_test.go`, in `internal/crdt`.
