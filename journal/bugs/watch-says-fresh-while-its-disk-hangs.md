# On a hung disk, watches and live queries fall silent and go on saying that they are not stale

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: W8, a `view` event comes when the staleness changes; F3 and F4, a node that is cut off or behind says stale;
W6, a watch reports every change, expiry included, or says reset [docs/api.md#watching].

What happens: a depot's disk hangs. Other depots go on writing, and a hold that the depot shows reaches its deadline.
Expected: the watch says stale, as reads and the status there do, and reports that the hold has gone, as a read does.
Got: keep-alives alone, for as long as the disk hangs. A watch that is opened meanwhile begins with `ready` and "stale": false.

With --control the disk does not hang. It needs root, loop devices and fsfreeze.

## The cause

the hub's view is set only by the loop (internal/replica/state.go, updateState), and its deadlines are ticked there
(watchers.go, tendDeadlines). The hung disk stops the loop. Reads have a lease for this (front/freshness.go); the hub has none.

## The fix

While the loop stands still, the goroutine that watches the disk tells the watchers that answers are stale, and names the keys whose deadlines pass.

## The test

The reproduction is the only test.
`lab/bugs/testdata/watch-says-fresh-while-its-disk-hangs` stages it on real nodes.
