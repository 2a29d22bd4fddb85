# A compaction lists a fallen retry whose value another depot had removed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a retry of an `expired` entry that builds on a claim which then loses, while the value's own depot removes that value. The next epoch added the retry to the quarantine as `lost-claim`. Nothing was lost.

**Found by:** a developer, in one of 5,000 fresh tales with deadlines.

## How it showed

A and B created one document, and B gave it a deadline. At B it expired, with A's value listed, and B retried that after a conditional batch of its own. Meanwhile A removed the value, and made a claim that beat the batch.
When they met, the retry fell and was not listed. After the next epoch it was, though a fold must change nothing that a reader sees.

## The cause

An earlier epoch had dropped the original, and with it the sign that it had been removed. A fallen retry is then listed if the original's document has ended, since a discard that left no trace may have taken it.
A reader counted an expired document as not ended, and the fold that ended it did otherwise.

## What failed

We had a reader count an expired document as ended here, so that the retry was listed from the deadline on. But a fold does not end a document whose deadline is unsure, and [it then took the entry off the list](epoch-unlists-a-fallen-retry-of-an-expired-document.md). That is the worse way to err, so it was undone.

## The fix

The fold that ends the document now goes by what its readers did, and leaves the retry out. We had feared that this would drop a retry whose original had been discarded. But a snapshot keeps every discard in a document until it has ended that one, so this fold still finds the discard, and lists the retry for it.

## What it cost

Such documents fold to other bytes than before.

## The test

`TestAnEpochNeitherListsNorUnlistsAFallenRetryOfAnExpiredDocument` in `internal/crdt`. The test after it has the discard.
