# One retry of a lapsed counter that had once been set makes its increments count twice, if a late renewal brings the document back

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D3 and N1: no write counts twice. K9 (docs/formats/rules-api.md#values-kept-aside) refuses such a retry with 409 until it
is final, "since its increments would then count twice", but only for a counter that was never set.

What a user does: a stock with a ttl is put as 100, and 30 are taken. A cut-off depot renews it. At the majority it expires, and the
operator brings it back, once, as the runbook says. It reads 70. The link returns.

Expected: 70.
Got: 40 on every node, final.

With --control there is no retry.

## The cause

Lists.reviving (internal/daemon/lists/lapsed.go) guards only details.Counters, and Lapsed.showing (internal/crdt/
deadline_lapsed.go) names only formCount there. The retry sets 70 in a new incarnation with no sighting of the old one's increments,
which are added again when the two merge (as in reset-counter-comes-back-after-a-missed-renewal).

## The fix

An entry that is not final says whether any of its fields has increments in it, set or not, and is then refused until an epoch has taken it.

## The test

`TestACounterThatWasSetIsNotRetriedWhileItsDocumentMayComeBack` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/early-retry-of-a-lapsed-counter-counts-increments-twice` stages it on real nodes.
