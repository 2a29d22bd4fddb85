# At a partial leaf, a `check_only` edit beside a claim becomes a claim, and gets another depot's claim quarantined

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary race.

**Found by:** a model testing partial leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: C4 and Q2. A ship took a crane, and noted that on its booking with `check_only`. A cut-off depot's conditional payment of the booking was listed as `lost-claim`. At a depot the two merge.

## The cause

The forwarded request did not carry `check_only`.

## The fix

It goes in the edit's op, so an upstream of an earlier release refuses the write with 400. It also counts in the hash by which an idempotency key knows its request.

## The test

`TestAForwardedCheckIsNoClaim` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/check-only-edit-at-a-partial-leaf-ousts-anothers-claim` stages it on real nodes.
