# After a restart, a leaf whose budget is spent refuses its feed for want of urgent writes, though it has never made one

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use; --urgent, a spent budget, an epoch, and a restart. The link is up.
Promise: docs/leaves.md, a feed across both kinds "has others' urgent writes as the pace brings them", and waits only for the leaf's own.
Expected, and so on f4a07a2b: the feed ends with "more": false. Got: 503, which by the code lasts until next month.

With --control the leaf is not restarted.

## The cause

new with 8d8522ac. openLane (internal/daemon/urgent/urgent.go) notes the lane's present epoch as if it held writes of its own,
and showsAll (internal/daemon/node/lane.go) wants the bulk on that epoch. The journal admits this only for a restart at sea.

## The fix

After a start, a feed waits for the lane's changes that bear the leaf's name, and not for its epoch.
A claim that a depot made for the lane just before the restart bears that depot's name. By the code, it then comes at the pace, like that depot's other writes.

## The test

It has no test in Go.
`lab/bugs/testdata/restart-shuts-the-feed-of-a-ship-that-never-wrote-an-urgent-key` stages it on real nodes.
