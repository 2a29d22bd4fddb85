# A counter that a client has removed is listed as lapsed with its document, and comes back with it, if two depots had retried its entry

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an entry with an increment that two depots retry while apart, a removal of the field, and an expiry.
Promise: Q6, "what a client has removed stays removed"; K13, only what a deadline took is lapsed.

Expected: {"ship": "Ada"} lapses, as it showed. Got: {"n": 5, "ship": "Ada"}, and a retry restores that. So too if both depots removed it.

With --control only one depot retries.

## The cause

State.dueCount (internal/crdt/deadline_lapsed.go) gives the first twin its increments by onlyIn, which forgets what was
replaced of a twin that has lapsed too, and notInCounter goes by the last removal alone, which saw only its own twin.

## The fix

From format 10 on, a copy's increments do not lapse if a set or a removal had taken a twin's (`State.wasResetInTime`). A read goes by the same rule. Only the expiry of a counter that was retried twice does more work.

## The test

`TestARemovedCounterDoesNotLapseForItsTwin` in `internal/crdt`. `lab/bugs/testdata/removed-counter-comes-back-as-lapsed-after-two-retries` stages it on real nodes.
