# After a break of its link, a leaf's watch and live query keep an urgent key's old value for good

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: W6 and W8, a watch reports every change or says reset, and I7, a live query's list comes to equal the query's answer.
docs/leaves.md#urgent-prefixes lets a watch across both kinds of key show urgent ones late, "as the pace brings them", but not never.

What happens: a leaf runs with --urgent order/hot/, and a client watches order/. The link is down for a while, and a depot
cancels order/hot/1 meanwhile. The leaf's two connections (its own and its lane's) come back one after the other, in any order.

Expected: both streams come to say "cancelled", as a read at the leaf does.
Got: whenever the lane is the later, the last event has the old document, and no other follows. The live query keeps the order as open.

## The cause

internal/daemon/urgent/route.go. WatchOf gives a wider prefix the bulk's hub alone, but sendWithDocs
(internal/server/httpapi/watch.go) reads each key by Leaf.Get, from the lane. When the lane catches up, nobody tells that watch.
A client of a plain watch that reads the named keys itself meets the same.

After a plain cut of the link the order is chance (it showed in 2 of 15 returns). To be sure of it, the script has a NAT forget
one connection at a time. With --control no prefix is urgent.

## The fix

The lane's changes are named in the other node's hub too. Its resets are not passed on, since each would make every index read all its keys again: the lane's keys are compared instead. [Journal 392](../392-a-lane-keeps-its-store.md) has the options and the cost.

## The test

`TestAWiderWatchHearsOfUrgentKeysAsTheLaneDoes` in `e2e`.
`lab/bugs/testdata/watch-at-an-urgent-leaf-keeps-an-old-document` stages it on real nodes.
