# A hold that a cut-off depot let expire ousts every later hold that had not seen it

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a hold with a `ttl` that is taken at a depot which is cut off, and is never released. Every hold of that key that others take before they hear of it is quarantined, unless an epoch has it, though it began after the deadline. Release holds, or use a home.

**Found by:** the model that [played locks against real nodes](../800-playing-locks.md). The kind and rank are model-labelled.

## How it showed

A cut-off depot took a lock for one second, and did no more. A second after that deadline, another depot began 50 holds of it, each with its release but the last. When the link returned, all 50 were `lost-claim`, and the lock was free while its last holder believed that it had it.
With a release in place of the expiry, all 50 stand. Release 0.4.0 fells such a claim too.

## The cause

Only a writer can end a hold by its deadline, by saying that it found the hold expired. The replay never compares a holder's deadline with a rival's time. So a hold that nobody has taken over holds its key at every later turn, until an epoch expires it.
[Stopping the cascade](../770-stopping-the-cascade.md) changed only what a writer records, and these writers had not seen the hold.

## What was tried

Nothing. A claim could pass a holder whose deadline, with every renewal that stands before its turn, lies before the claim's own time. That is a new verdict, so it needs a format.
It would also trust the claim's clock against a hold that it never saw, so it needs the rebuttal that a takeover has.

## The test

`lab/bugs/testdata/unreleased-lease-ousts-every-later-hold` stages it on real nodes, and is expected to fail.
