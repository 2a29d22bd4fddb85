# A zone's late lasting booking, made after the slot's hold was released, gets that hold's deadline when it is retried

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, and a late delete and put of one key.
Promise: H14, T2; docs/formats/rules-swarm.md: a late grant is listed with its ttl, "which is never if it took a deadline away".

The old home deletes Ada's hold and books the slot for Bo with no ttl, while its zone is taken over.
Expected: after the retry Bo's booking has no deadline. Got: neither the delete nor "never" is listed, and it expires when Ada's hold would have.

With --control the booking is put straight over the hold.

## The cause

b66b617f is incomplete. edit.entries (internal/replica/home/edit.go) writes [0,-1] only over a deadline, and there is none after a delete.
addForgotten (relist.go) turns the delete into removals by the copy, which has no deadline member.

## The fix

Late grants that deleted the copy and made another are listed with `never`, if the present grant has a deadline and they gave none. Their counters start from zero.

## The test

`TestALateGrantIsListedAsItWasAskedFor` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-booking-of-a-released-hold-expires-after-its-retry` stages it on real nodes.
