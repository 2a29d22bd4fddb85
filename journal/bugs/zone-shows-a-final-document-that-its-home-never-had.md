# After its home has restarted during an outage, other depots show documents of a zone that the home never had, as final

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. After a home restarts during an outage, other depots show mixtures that it never had (the wrong ship cleared to leave, a stock of -25) as final and not stale, until its backlog has crossed.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H8 (docs/homes.md#reading): reads "may lag behind the home. They show only what a home has granted, so final is always true."

What a user does: a zone has a berth, {"ship": "Ada", "state": "moored"}, and a stock of 5. The home is cut off. It gives the berth to Bea, and
adds 100 to the stock. It restarts. With If-Match, it then clears Bea to leave, and takes 30 from the stock. Its link comes back, at 2 Mbit/s.
Expected: another depot shows one of the three states that each document has had at the home.
Got: for as long as the backlog takes to cross (18 s here), it shows {"ship": "Ada", "state": "cleared to leave"} and a stock of -25,
with "final": true and "stale": false. The home granted neither. The control leaves the restart out.

## The cause

each start is a new writer, and writers' changes travel apart. A grant is a plain write of the fields that change (internal/replica/home/edit.go,
edit.entries), and names nothing of the home's earlier writer. A move's record has "after" for that, but a restart writes no record, and
internal/storage/view/zones.go (View.Get, walkShown, asGranted) shows whatever has arrived, and marks it final.

Shown in 3 runs of 3.

A move does the same as a restart.

## The fix

Every write to a zone waits, at every node, for the earlier writes of its term. [Journal 380](../380-a-zones-grants-show-in-one-order.md) has the options and the cost.

## The test

`TestEveryScanIsAStateThatTheHomeHad` in `lab/zonesim` failed in 10 histories of 15 without the fix.
`lab/bugs/testdata/zone-shows-a-final-document-that-its-home-never-had` stages it on real nodes.
