# An expired counter is listed as lapsed, but cannot be retried until an epoch has taken it

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** the reproduction of another bug, on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: K9. At f4a07a2b only a counter that was never set had to wait until it was final.

A balance is set to 500.0, gets 5 more, and expires. The operator retries the lapsed values before the next epoch.
Expected: it comes back as 505. Got: the entry is refused with `conflict`, and stays listed.

## The cause

new with 97a9db79, the fix of early-retry-of-a-lapsed-counter-counts-increments-twice. keptOf (internal/daemon/lists/restore.go)
refuses any entry with increments until it is final, since a retry does not record which increments its value has in it.

## The fix

The retry resets the increments that its total has in it, in the hidden incarnation where they lie, as any set would (`internal/crdt/retry_kept_counter.go`). So they do not count again if that comes back, and later ones do. Every format reads that alike.
The list of lapsed values passes over that Reset, so the entry stays the same and stays settled. A fold by f4a07a2b does not, and may list the counter's base beside it. It costs one entry for each counter.

## The test

`TestACounterThatIsRetriedBeforeItIsFinalCountsEachIncrementOnce` in `internal/crdt` fails without the Reset, and `TestOnlyACounterThatWasNeverSetMustBeFinalToBeRetried` in `internal/daemon/node` with the refusal.
`lab/bugs/testdata/lapsed-counter-cannot-be-retried-until-an-epoch` stages it on real nodes.
