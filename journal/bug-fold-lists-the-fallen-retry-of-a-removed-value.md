# A compaction lists a fallen retry whose value another depot had removed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a retry of an `expired` entry that built on a claim which then lost, while the value's own depot removed that value. The next epoch added the retry to the quarantine as `lost-claim`. Nothing was lost.

**Found by:** a developer, in one of 5,000 fresh tales with deadlines.

## How it showed

A and B created one document, and B gave it a deadline. At B it expired, with A's value listed, and B retried that after a conditional batch of its own. Meanwhile A removed the value, and made a claim that beat the batch.
When they met, the retry fell and was not listed. After the next epoch it was, though a fold must change nothing that a reader sees.

## The cause

An earlier epoch had dropped the original, and with it the sign that it had been removed. A fallen retry is then listed if the original's document has ended, since a discard that left no trace may have taken it.
A reader counted an expired document as not ended, and the fold that ended it did otherwise.

## The fix

A reader counts an expired document as ended here, so the retry is listed from the deadline on. To have the fold leave it out would also agree, but would drop an acknowledged retry whose original had been discarded.

## What it cost

Such a retry is listed, though its original had been removed. An epoch that decides it without ending the document takes it off the list again.

## The test

The tale `fallen-retry-of-an-expired-documents-removed-value` in `lab/sim/testdata/tales`. The reproduction is `lab/bugs/testdata/fold-lists-the-fallen-retry-of-a-removed-value`.
