# The Go client counts an increment twice if its node gets an empty disk while the repeat waits for a connection

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a node that is replaced within one dial of 10 s, at an address that drops packets meanwhile.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

One `tideline increment` counted twice, and exited with 0.

## The cause

`Tideline-First-Sent` was worked out before the dial, so the repeat seemed younger than the new disk.

## The fix

It is worked out again once there is a connection. A proxy that holds a request for longer than a node takes to be replaced can still do this, since the header is a duration.

## The test

`TestARepeatCountsItsWaitForAConnection` in `client`.
`lab/bugs/testdata/go-client-counts-twice-if-its-repeat-waits-for-a-connection` stages it on real nodes.
