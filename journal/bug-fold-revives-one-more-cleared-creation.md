# A compaction adds the values of an expired creation to a document that several depots had created

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes three depots that are out of touch, each of which creates one key with a `ttl`, finds it expired and creates it again. Some values of the first creations show only from the next epoch on. Nothing is lost.

**Found by:** a developer, in one of about 4,000 fresh random histories of a slow clock.

## How it showed

When the depots met, two of the three cleared creations stood again, since they had merged with one that had longer to live. The third stayed hidden. After a fold its two values showed too, though a fold must change nothing that a reader sees.

## The cause

It is not known. The fold drops the clearings that are void, and the third creation's is then judged otherwise (`crdt/clearing_trial.go`). The history fails whether or not a deadline that is postponed by an unsure depot is marked as unsure.

## The fix

None has been tried.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/fold-revives-one-more-cleared-creation`, which is expected to fail.
