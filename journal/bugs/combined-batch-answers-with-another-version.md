# A batch on a wide document could answer with another document's version, or merge otherwise than its edits in turn

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only builds that combined the edits of a batch, on documents of over 1,000 fields. No release did.

## How it showed

A batch that patched `a`, `b` and `a` answered with the version of `b`, so the next conditional write got 412. And in 8 of 500 random histories of three depots, combining changed what was shown or quarantined.

## The cause

The last edit had been made early, with the first, so the last version that was noted was `b`'s. All eight histories set a field and then removed it. In turn, the value beats its rivals and races a delete. Combined, only the removal was left, and that may write nothing.

## The fix

The version is that of the last edit's document. A removal is no longer combined with a value that was set before it.

## What it cost

A batch that sets and removes the same fields resolves its document once more for each such pair.

## The test

`TestABatchOnAWideDocumentAnswersWithTheVersionOfItsLastEdit` and `TestCombiningChangesNoOutcomeOfAHistory` in `internal/storage/store`.

## The review

Another run of 300 histories, with and without combining, found no difference.
