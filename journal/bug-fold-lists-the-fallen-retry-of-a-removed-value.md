# A compaction lists a fallen retry whose value another depot had removed

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a retry of an `expired` entry that builds on a claim which then loses, while the value's own depot removes that value. The next epoch adds the retry to the quarantine as `lost-claim`; discard it. Nothing is lost.

**Found by:** a developer, in one of 5,000 fresh tales with deadlines.

## How it showed

A and B created one document, and B gave it a deadline. At B it expired, with A's value listed, and B retried that after a conditional batch of its own. Meanwhile A removed the value, and made a claim that beat the batch.
When they met, the retry fell and was not listed. After the next epoch it was, though a fold must change nothing that a reader sees.

## The cause

It is not known. A fallen retry is listed if its originals are nowhere else (`crdt/stranded.go`), so the likely cause is that the fold drops what showed the original to have been removed.

## The fix

None has been tried.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/fold-lists-the-fallen-retry-of-a-removed-value`, which is expected to fail.
