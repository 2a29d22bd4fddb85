# If both sides of a fork made a conditional write on one version, and wrote equal values, carry-over drops the forked side's and lists nothing

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. If both sides of a fork sold the last ticket by a conditional write of the same value, carry-over lands both orders and lists nothing.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: BK8, if both sides "changed the same fields", the forked side's document is listed (docs/runbooks/fork.md#2-carry-its-writes-over);
  C3, of rival claims exactly one stands, and the other is listed (docs/promises.md#claims).
What a user does: one ticket is left. During a fork each side sells it, by one batch: stock/1 = {"left": 0} with `if_match`, and a new order. The operator
  follows docs/runbooks/fork.md.
Expected: something is listed, as after a plain partition, where one of the two batches is quarantined as `lost-claim`.
Got: "created order/bea", and "0 listed". Both orders stand, the stock is 0, and nothing tells the operator that the ticket was sold twice.

## The cause

internal/cli/fork/plan.go, clocks.merge. Its case `sameValue && !(disputed && counted)` passes over a field that both sides changed to the same
  value. It excepts counters, but not claims.
Shown in 4 runs of 4. With --control the two sides write different values, and the forked side's is listed.

## The fix

A field that both sides have set is disputed, whatever the values, since a fold forgets which writes had conditions. So is a document that both deleted, or a field that both removed, if an exact `--base` has it. Without that, neither side holds anything of it. With a base, every document of it is now read twice more, which was not timed.

## The test

`TestRandomForksLoseNoWriteOfEitherSide` in `internal/cli`.
`lab/bugs/testdata/carry-over-lets-two-claims-on-one-version-stand` stages it on real nodes.
