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
Its script on real nodes is withdrawn. It needed the leaf to restate a value, which 6270c029 took back. It had also twice failed to stage, for a reason that we did not trace.
