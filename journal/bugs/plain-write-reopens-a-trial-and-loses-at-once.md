# A plain delete or deadline changes a provisional verdict at its own depot, so that the same write may be quarantined at once

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Rare: before an epoch, a renewal in a batch, a claim on the expired hold and a third batch must all be rivals, and a plain write then delete a document of that third batch or give it a deadline. Nothing is lost.

## How it showed

A renewal stood, and both its rivals had lost. Its depot then sent a plain batch that deleted an unrelated document and patched the hold.
The answer was a success, but the renewal had now lost and the patch was listed as `expired`, though nothing had arrived. A client should see its own write. Searches of stories that are full of such races meet it about once in 5,000.

## The cause

A batch [yields on trial](renewal-loses-to-a-takeover-that-loses.md) to a takeover. In that trial the third batch stood, and beat the takeover, which was overturned. Then the renewal stood, and the third batch lost to it.
The delete rightly does not name that batch as standing, and so fells it in the trial too. The takeover then has no rival left.

## The fix

A plain delete or deadline, on a key that has undecided claims, names the takeovers that its writer saw overturned. No batch yields to those again (`crdt/deadline_yield.go`).
So the trials end where they had ended for that writer, and it is only their outcome that the write has to respect. The names go in a record that waits for nothing, and the write's own entries stay plain.

Two other ways were rejected. If the delete named the third batch as seen, that would stand in part should it ever come back. To refuse the write would cost the promise that a depot always answers.

In 1,775 random stories that were built around such trials, a plain write changed a verdict at its own depot in 42. With the fix it did so in none.

## What it cost

One record, in the first such write after a takeover is overturned. That takeover then loses to the renewal even if its other rival later falls.

## The test

`TestAPlainWriteLeavesTheVerdictsThatItsWriterSaw` in `internal/crdt`.
