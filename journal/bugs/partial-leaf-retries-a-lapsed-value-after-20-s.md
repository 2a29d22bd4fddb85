# At a partial leaf, a retry or discard of a lapsed value hangs for 20 s, and the retry is then made, where 403 is promised

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use. At a partial leaf, a retry of a lapsed value by its id hangs for 20 s and then gets 200 and leaves the entry listed, where 403 is promised.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: PL5, docs/partial-leaves.md#what-clients-see: the lists of superseded or lapsed values get 403 outside_share, and a retry is made by the upstream.
What a user does: reads the id of a lapsed value at a depot, and retries it at the partial leaf whose key it is.
Expected: a prompt 403, or a retry that takes the entry off the list. Got: no answer for 20 s, then 200, and the entry is still listed.

Control: the retry is made at a depot.
Shown in 3 of 3 runs.

## The cause

only the listing is refused (errListsElsewhere, internal/daemon/node/partial.go). internal/daemon/lists/operator.go, Lists.lookUp,
  asks depots whose answers the upstream's screen drops, waits that out, and falls back on the leaf's own view. Lists.Restore then ignores the refusal of its mark.

## The fix

A partial leaf refuses a retry or a discard of any value that is kept aside, at once, with 403.

## The test

`TestAPartialLeafRefusesToSettleALapsedValue` in `e2e`.
`lab/bugs/testdata/partial-leaf-retries-a-lapsed-value-after-20-s` stages it on real nodes.
