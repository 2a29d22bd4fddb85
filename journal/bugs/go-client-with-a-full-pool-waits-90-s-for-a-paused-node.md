# A Go client whose connections are limited waits over 90 s for a paused node, where it should notice within 30 s

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault; MaxConnsPerHost, and more callers than connections.
Promise: G5, the client notices "a silent answer within 30 s".

Sixteen callers share two connections, and the node is paused.
Expected: each has its error after about 30 s, as before b23ba70e. Got: two every 20 s, and the rest when their own patience ends, after 97 s.

With --control there is no limit. It needs the Go toolchain, and is run from the project's root.

## The cause

b23ba70e (client/probe.go). forProbes gives the probes a pool with the same limit, and isSilent stops its timer while a probe queues
there. Each request has a probe of its own, and learns nothing from those that have already found the node silent.

## The fix

A probe that has queued for its whole patience ends too, if another has found the node silent meanwhile and none has been answered. Callers who began together may take a second more.

One caller later waited 71 s, in one run of CI. By reading, its request got a connection just as its probe ended, and so had bytes that the kernel had yet to acknowledge. That passed for progress, and so did the acknowledgement: two more probes of 20 s.
Such a request now gets a second to be acknowledged.

## The test

`TestCallersWhoQueueLearnFromAnothersProbe`, in `client`, on a simulated clock.
`lab/bugs/testdata/go-client-with-a-full-pool-waits-90-s-for-a-paused-node` stages it on real nodes.
