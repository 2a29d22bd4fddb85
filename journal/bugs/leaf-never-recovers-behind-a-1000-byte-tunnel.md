# Behind a tunnel that drops packets of over 1,000 bytes, a leaf never catches up: it never tries segments of 536

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a rare fault.
Promise: V11 (docs/networks.md#tunnels-and-fail-over: the node that dials "uses TCP segments of 1,200 bytes, or 536 if those fail too").

Expected: the leaf has the next large write after two steps, in about 30 s.
Got: it takes the step to 1,200, and from then on links, stalls and goes offline every 14 s.

With --control the tunnel is narrower still, 576 bytes.

## The cause

The second step was taken only if the stall was seen within 8 s of the link's start, and a leaf sees none before 10 s.

## The fix

That bound is now 6 s, plus the silence which shows a stall on that kind of link. For a depot it is 8 s, as before.

## What it cost

Nothing.

## The test

`TestALeafWhoseNarrowedLinkStallsAtOnceTriesTheLeastSegments`, in `internal/daemon/transport`. `lab/bugs/testdata/leaf-never-recovers-behind-a-1000-byte-tunnel` stages it on real nodes.
