# Until a swarm is in format 9, a removed value can come back with its retry

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a swarm that is still in format 8, and a client that removes a value at a depot which has its retry, but not yet the claim that made the original lose.

## How it showed

In history 7822 a depot put a document without a field, while it held a retry of that value which did not count. The original then lost, and the field showed again.

## The cause

The removal names only the original. [The fix](removed-value-comes-back-with-its-retry.md) changes the entries that a write makes, so it applies only in format 9.

## The fix

In format 8, an upgraded depot answers 409 to a put, a patch or a delete of a document that has such a retry, until the claim has come or an epoch has decided the retry. That is usually a moment.
If the claim has gone with its disk, the document takes only increments until the upgrade is over.

The rule itself is frozen: depots of 450e2491 make such writes whatever this release does, and all must fold them alike. Finishing the upgrade ends it.

We tried having upgraded depots alone write the fix's entries in format 8, since the old release has the code that reads them. `TestGoldenFoldsOfFormat8` then fails, as the same writes give other epochs.
Nothing would then show that both releases fold those entries to one hash, and a swarm that is half upgraded could stop compacting. That is worse than the fault, which it would mend at only some depots.

## The test

`TestInFormat8AValueIsNotRemovedWhileItsRetryCouldBringItBack` in `lab/zonesim`. It takes the place of a tale, which has no store to refuse the write, and has the same steps.
