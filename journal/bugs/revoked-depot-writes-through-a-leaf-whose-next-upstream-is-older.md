# A revoked depot still gets writes into the swarm through an upgraded leaf, if the leaf's next upstream runs f4a07a2b

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a paced leaf that is upgraded before its upstreams.
Promise: A2, and docs/security.md: "A leaf carries nothing for a depot that is shut out", with no exception. Only journal 390 names the gap.
Expected: the document stays out. Got: the other depots have it.

Control: the depots are upgraded too.

## The cause

bc1fd72f is incomplete. An upstream of protocol 10 sends no bans, and handingBack.Own (internal/replica/bans.go)
  does not wait for an update from it before it hands back what that lacks.

## The fix

A leaf hands nothing back to a new upstream of protocol 10 until it has had an update from it, which it asks for at once. With its budget spent, that waits. Its own writes do not.

## The test

`TestALeafHandsNothingBackToAnOlderUpstreamBeforeAnUpdate` in `lab/leafsim`.
`lab/bugs/testdata/revoked-depot-writes-through-a-leaf-whose-next-upstream-is-older` stages it on real nodes.
