# A partial leaf that has changed its upstream takes no more updates, and refuses writes to some keys, after a conditional batch that edits a document it had put

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an upstream that stops with a change that only the leaf has, and a claim before the next update (here a budget puts that off).
Promise: L4, PL6, D20.
Expected: the claim shows, the hold can be released, and updates go on.
Got: 202, and then 503 for the release. No update is applied, though each is fetched, past the budget. The log has "could not apply an update".

With --control the batch edits another document. --more shows that neither an epoch nor a restart of the leaf ends it. There is no alarm.

## The cause

68d6fd54 with 044ae550, a regression. checkAwaited now stops the store's own writes too. The update that brings the claim must first restate
the put's field (Holder.commit, Store.Without), which gets ErrAwaited until that same update is applied.

## The fix

Only a client's edit waits for a claim to show. What the node writes by itself does not.

## The test

`TestOnlyClientsEditsWaitForAnAwaitedWrite` in `internal/storage/store`.
`lab/bugs/testdata/partial-leaf-takes-no-more-updates-after-a-claim-at-its-new-upstream` stages it on real nodes. The leaf now [lists that value](partial-leaf-loses-half-of-its-put-with-its-upstream.md) once the old upstream is removed, so the script removes it.
The script does not stage on the build that had the bug, so only the Go test is known to guard the fix.

An earlier script failed to stage in 12 runs of 30, and not by the time of day. A leaf's allowance is empty when it has joined, so its next update waited up to 14 s. By then it had left its cut-off upstream, and each new handshake added three minutes of debt.
The script now fetches that update at once. The three others that wait for a budget to slow a leaf cut nothing first. Near the end of a month of UTC, what is left of 100 MB is no longer scarce, and one of them was seen not to stage.
From the 24th on, all four now run their nodes ten days ahead, with the build whose clock can be shifted. They pass so with that clock two hours before a month's end, as do the eight other scripts that set a budget.
