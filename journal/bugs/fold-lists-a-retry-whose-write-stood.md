# An epoch can add a quarantine entry for a retry whose first write stood after all

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Rare: an operator must retry a `lost-claim` entry that is not final, in a document with a `ttl`, and the batch must then stand after all. In the case that was read the entry was empty, and nothing was lost.

## How it showed

Seven of 20,000 tales with deadlines failed because a fold changed a list. In the shortest, the retry had fallen and was not listed. After the fold it was listed as `lost-claim`. The other six were not read.

## The cause

The fold ended the expired document that held the first write. A fallen retry is not listed if a write or an End has replaced its original, but that was looked up in the incarnation that the retry's note names, and a note on an entry with no fields names none.
So the question became whether a discard had taken the original. Any later discard of the same writer's passed for that, even one of another document.

## The fix

While the original is still there, both questions are asked of the incarnation in which it lies (`crdt/retry_stranded.go`).

Another tale lists a fallen retry whose original a delete had taken, in an epoch that lacked the retry. That is left as it is. The epoch cannot tell the delete from a discard, after which the copy must be listed, and to list it is the safe side. The model now allows it.

## What it cost

Nothing.

## The test

The tales `fold-lists-no-retry-whose-write-stood` and `fallen-retry-outlives-a-forgotten-delete` in `lab/sim`.
