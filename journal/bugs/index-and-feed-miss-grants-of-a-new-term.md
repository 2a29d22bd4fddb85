# A depot that gets grants of a zone before the record of their term shows them, but its index and its feed never do

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. A returning depot that gets grants before the record of their term (take-over, then a restart of the home) shows them in scans, but its index and feed lack them even after an epoch, and Tideline-After answers 404.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: I4 (docs/queries.md#indexes): "An index never changes an answer." W1 and W3 (docs/changes.md): when "more" is false, the copy equals the node's
documents. S3 too (docs/api.md#reading-your-write-at-another-depot): a read with Tideline-After shows the write.

What a user does: while one depot is cut off, a zone with 3 MB of documents is taken over, and its new home restarts. The depot comes back at 2 Mbit/s.
While it catches up, the home grants a crane to Bea.
Expected: the depot answers a read with that grant's Tideline-After with the grant, or with 503. Once it is current, its query for Bea's cranes and its feed have the grant.
Got: the read gets 404. Once the depot is current, and after a further epoch too, a read and a scan show the grant. But the indexed query finds nothing,
and the feed says "more": false without it. The control leaves the restart out. A move of the zone should do as the restart does.

## The cause

a term's record and its later grants then have different writers, so the grants overtake it. Watchers, indexes and feeds are told when the copy under
the client's key changes (internal/replica/watchers.go, applied). They read the key, and get the old term's document (internal/storage/view/zones.go, View.Get).
When the record arrives, every key of the zone may change, but none is published and there is no reset. Front.Shows does not look at the term either.

Shown in 3 runs of 3.

## The fix

A grant waits for the record of its term ([journal 380](../380-a-zones-grants-show-in-one-order.md)), and its key is published when it lands. And a term's first record publishes every key of the zone (`replica/home/watch.go`), which covers a simpler case: a depot that showed a late grant hears of the take-over.
That costs a walk of the zone's keys at each node that has a watcher or an index, at an opening and at some moves. Past 100,000 keys, those read everything afresh instead.

## The test

`TestWatchersHearOfWhatANewTermTakesAway` in `lab/zonesim`.
`lab/bugs/testdata/index-and-feed-miss-grants-of-a-new-term` stages it on real nodes.
