# After a leaf that is a home has moved to its second upstream, the first cannot reach its zone for nearly two minutes, though every other depot can

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (the path between a leaf and its upstream goes silent).
Promise: H2 and L14: a zone's writes work at any node, and a leaf can be a home. docs/homes.md: home_unreachable means "the home is out of touch".
Expected: a grant within some seconds of the leaf's move, by way of the new upstream, which is this depot's neighbour.
Got: 504, and then 503 home_unreachable, each after 10 s, for about 110 s.

--control writes at the new upstream.

## The cause

an upstream keeps a silent leaf's link for two minutes. While it has one, ask.routes.use and Ask.search go only by that (routes.direct), and never flood.

## The fix

A leaf from which no byte has come in the 3 s since it was asked no longer counts as a neighbour, so it is searched for. The first request takes 3 s longer.

## The test

`TestALeafsZoneIsOpenAtTheUpstreamThatItHasLeft` in `lab/leafsim`.
`lab/bugs/testdata/ships-zone-is-shut-at-its-old-upstream-for-two-minutes` stages it on real nodes.
