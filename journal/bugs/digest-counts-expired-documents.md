# The digest counted expired documents, so nodes with equal documents could have different digests

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a `ttl`, and a comparison of digests across epochs. Nothing was lost.

**Found by:** a tester of the core, on real nodes.

## How it showed

A document expired, and an epoch passed while one depot was away. Two nodes then listed the same documents and quarantine, and their digests differed.

## The cause

The digest took no notice of the time, so a document counted until a fold took it.

## The fix

The digest sums each document as a reader sees it now. If the snapshot has deadlines, it goes through the documents that may have one. What an epoch stores is unchanged.

The simulator's reference had the same fault, and now goes by the time too. One row of the outside check took digests just as a hold expired, and now takes them afterwards.

## What it cost

A digest reads every document that has a deadline, a conflict or a quarantine entry, if any has a deadline. Like a scan, it changes when a document expires, with no write.

## The test

`TestTheDigestLeavesOutWhatHasExpired` in `internal/storage/view`.
