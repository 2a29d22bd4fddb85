# A compaction lists a fallen retry whose value another depot had removed

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a retry of an `expired` entry that builds on a claim which then loses, while the value's own depot removes that value. The next epoch adds the retry to the quarantine as `lost-claim`; discard it. Nothing is lost.

**Found by:** a developer, in one of 5,000 fresh tales with deadlines.

## How it showed

A and B created one document, and B gave it a deadline. At B it expired, with A's value listed, and B retried that after a conditional batch of its own. Meanwhile A removed the value, and made a claim that beat the batch.
When they met, the retry fell and was not listed. After the next epoch it was, though a fold must change nothing that a reader sees.

## The cause

An earlier epoch had dropped the original, and with it the sign that it had been removed. A fallen retry is then listed if the original's document has ended, since a discard that left no trace may have taken it.
A reader counted an expired document as not ended, and the fold that ended it did otherwise.

## What failed

We had a reader count an expired document as ended here, so that the retry was listed from the deadline on. But a fold does not end a document whose deadline is unsure, and [it then took the entry off the list](bug-epoch-unlists-a-fallen-retry-of-an-expired-document.md). That is the worse way to err, so it was undone.

To have the fold leave the retry out would also agree, but would drop an acknowledged retry whose original had been discarded. What is left to try is the first, with a fold that records nothing about such a retry until it ends the document.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/fold-lists-the-fallen-retry-of-a-removed-value`, which is expected to fail.
