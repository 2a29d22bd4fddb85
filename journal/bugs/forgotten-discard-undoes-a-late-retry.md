# A retry of an orphan vanishes if another depot discards the entry, and an epoch forgets that before the retry arrives

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a write that one depot listed as `orphaned` and retried, while another listed it as `deleted` and discarded it.

## How it showed

A review retried an orphan into a document that its depot had. Elsewhere the write turned out to have raced a delete, and was discarded. If an epoch held the discard before the retry, the retried value ended neither shown nor listed.

## The cause

A late retry of an orphan falls if its entry has gone, unless the snapshot says that it was settled. A fold kept a discard only if its own depot had listed the entry as one that might land. But that depot cannot know how others have listed it.

## The fix

Every discard is now kept as those were, so the retry stands. Increments that had joined the sum before they were discarded are no longer their writer's, so a discard of the sum has their retry listed as `lost-claim`.

## What it cost

Space. A key that has had an entry discarded is never forgotten. It keeps one Settle, of some 40 bytes, for each writer whose entries were discarded, and one for each discard of increments.

## The test

`TestADiscardDoesNotUndoALateRetryOfAnOrphan` in `internal/crdt`.
