# A delete brought back, for good, values that had expired

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes two depots that create one key at once, a deadline on both, a renewal of just one, and a delete before the next epoch.

## How it showed

A tale with a fresh seed. After a delete, its own depot showed a document with the values of a creation that had expired, and no deadline.

## The cause

That creation was only cleared, by a deadline that lay in the other. The delete ended the other, and the deadline with it, so the clearing became void.

## The fix

A delete also ends each cleared creation whose deadline lies in the document that it deletes. It takes only the values that were due.

## What it cost

One more entry in such a delete.

## The test

`TestADeleteDoesNotBringBackWhatExpiredWithItsDocument` in `internal/crdt`.
