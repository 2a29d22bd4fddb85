# A compaction adds values to an expired document's quarantine entries, or takes some off

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a document that had expired, an epoch that left it for later, and either a conditional write or several creations of the key. The values in question were all due, so nothing was lost.

**Found by:** a new test of the merge that plays random histories.

## How it showed

After [a like bug in counters](fold-lists-increments-that-were-due.md), a new test played random histories and compared the quarantine before and after each fold. With brief holds, one history in 4,000 differed.

## The cause

A fold that leaves an expired document for later keeps less than a reader had gone by. There were five such things.

- A transaction's note that its writer knew the deadline had a slot of its own until the fold, which keeps only the writer's last.
- The same was true of the deadline that a takeover had found passed.
- A creation that had merged with the expired one lent it its deadline, until the fold marked that creation as lost.
- A contest by another creation was not recorded if the fold left the document for its unsure deadline.
- A deadline that the fold copied from another creation could overwrite the rival that contested it.

## The fix

A reader now goes only by what a fold will keep: each writer's last word on the deadline. A creation that has lost still lends a deadline that had passed when the document was cleared. The fold records a contest whenever it may drop the evidence.

A write that shortens a deadline also names every value that it saw. It used to pass over those whose writers had accepted an earlier deadline, but such a writer may go on to accept a longer one.

## What it cost

A write that shortens a deadline names one change for each writer of the document. A few values that used to be listed only after the next epoch are listed at once.

## The test

`TestAFoldDoesNotChangeWhatIsListed`, which names a history for each of the last four causes, and the tests in `due_test.go`, in `internal/crdt`. None of 72,000 histories with brief holds differs now.
