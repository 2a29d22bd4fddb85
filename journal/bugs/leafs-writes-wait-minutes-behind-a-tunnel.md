# Behind a tunnel that drops large packets, one write of a few kB stops all of a leaf's writes for minutes

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to stalls on real nodes. The kind and rank are model-labelled.

## How it showed

With packets of over 1,400 bytes dropped, the write took 125 s to reach the upstream. The leaf said `current`, with no alarm. That breaks V11.

## The cause

Segments are narrowed only as a link ends. The upstream's heartbeats still came, so the leaf kept the link, and the upstream waited two minutes for it.

## The fix

A leaf closes a link on which what it sends has stayed unacknowledged for 10 s, though a second connection to that address has worked.

## What it cost

A wrong guess costs one new link, with smaller segments.

## The test

`TestALeafsLinkEndsIfOnlyItsOwnLargePacketsAreDropped`, in `internal/daemon/transport`. `lab/bugs/testdata/leafs-writes-wait-minutes-behind-a-tunnel` stages it on real nodes.
