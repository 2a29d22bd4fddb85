# A fold that waits for an unsure deadline brings an expired document back

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes concurrent creations of one key, an unsure deadline on one of them, a renewal that raced its expiry, and a write that found the document expired.

## How it showed

Two of 36,000 random histories of [postponed deadlines](clock-that-stood-still-shortens-a-ttl.md) had a fold that changed what the document showed. Expired values joined the document that had replaced them.

## The cause

A fold used to end a cleared creation at once, but now may keep it for hours. It dropped the deadline that this creation had shared with another, once its writer had replaced that. And while it ended the key's other creations, it forgot a void clearing which showed that the last epoch had not merged this one with a later one.

## The fix

A creation that is spared gets its own copy of such a deadline, or the fold keeps the original whole. The second cause went when folds began to spare the whole key.

## What it cost

One entry, in that rare case.

## The test

`TestAFoldThatSparesAClearedDocumentKeepsItsDeadline` and `TestAFoldThatSparesAClearedDocumentDoesNotReviveIt`, and the last history of `TestASlowClockTakesNoValueBeforeItsTime`, in `internal/crdt`.
