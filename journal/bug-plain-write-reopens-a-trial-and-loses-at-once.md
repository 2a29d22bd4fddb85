# A plain delete or deadline changes a provisional verdict at its own depot, so that the same write may be quarantined at once

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Rare: before an epoch, a renewal in a batch, a claim on the expired hold and a third batch must all be rivals, and a plain write then delete a document of that third batch or give it a deadline. Nothing is lost.

## How it showed

A renewal stood, and both its rivals had lost. Its depot then sent a plain batch that deleted an unrelated document and patched the hold.
The answer was a success, but the renewal had now lost and the patch was listed as `expired`, though nothing had arrived. A client should see its own write. Searches of stories that are full of such races meet it about once in 5,000.

## The cause

A batch [yields on trial](bug-renewal-loses-to-a-takeover-that-loses.md) to a takeover. In that trial the third batch stood, and beat the takeover, which was overturned. Then the renewal stood, and the third batch lost to it.
The delete rightly does not name that batch as standing, and so fells it in the trial too. The takeover then has no rival left.

## The fix

None has been built. Two were rejected on paper. If the delete named the third batch as seen, that would stand in part should it ever come back. To refuse the write would cost the promise that a depot always answers.

What is left to try is that a delete or deadline names the takeovers that its writer saw overturned, and that no batch yields to those again. A deadline already does so much for the batches that it saw fallen.

## What it cost

Nothing yet.

## The test

There is only the expected failure, `lab/bugs/testdata/plain-write-reopens-a-trial-and-loses-at-once/run`.
