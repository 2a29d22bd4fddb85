# While depots' clients keep asking for a ship's zone, the ship is slow to link again: it closes one new link after another for a "bad frame"

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a restart or an outage of the leaf, under some hundreds of requests a second.
At 100 a second it loses only a few dials.
Promise: L2, L9 and D20: a leaf's writes leave at once, and it links to an upstream that answers.
Expected: it is current within a second or two. Got: offline, and "closing a link that sent a bad frame ... topic 6 does not belong on this link" at most dials.

--control sends no requests.

## The cause

replica/upstream.go, feed, calls ask.SetLeaf at the hello, but the first pulse goes only at the next tick. A request that is routed in
between comes first, and replica/leaf.go, route, takes any frame before a pulse for a fault.

## The fix

The leaf passes over a request that comes before the first pulse, and its asker sends it again after 3 s. That holds with an upstream of either release.

## The test

`TestALeafLinksAtOnceWhileItsZoneIsAskedFor` in `lab/leafsim`.
`lab/bugs/testdata/requests-for-a-ships-zone-break-its-new-links` stages it on real nodes.
