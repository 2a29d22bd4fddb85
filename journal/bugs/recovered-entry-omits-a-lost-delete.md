# A recovered entry left out lost deletes, and listed values that their writer had removed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took damage to every copy of several writes to one key, and an absent depot that held them.

## How it showed
A review lost three random edits of each of 300 documents, and retried all that was listed. Of those, 142 ended otherwise than their depot had shown them. A delete, a new creation and a second delete were not listed at all, and the old document stayed.

## The cause
The net effect of the lost changes was worked out by rules of its own. Those knew only the last delete, dropped it if any write followed, and did not look into transactions.

## The fix
The lost changes are now merged with the document on trial, by the ordinary rules. Whatever of theirs is live is listed, and so is the removal of each field that would go. A counter that would begin afresh is listed with its new value.
The note that says that something has been listed is now written only after the listing has succeeded. It could overtake that in the queue.

A review added concurrent writes by other depots, and found [removals that were wrongly listed or left out](recovered-entry-removes-what-its-writer-never-saw.md). That is fixed.

## What it cost
Nothing.

## The test
`TestRetryingWhatIsRecoveredGivesWhatWasLost`, in `internal/replica`.
