# Urgent prefixes

**Status:** in use, and since made [quicker](325-finishing-leaves.md#urgent-changes).

**Summary:** A leaf runs a second, partial leaf for its urgent prefixes, with a writer and a link of its own. A hold behind a photo of 1 MB on 256 kbit/s arrives in 0.9 s, and took 36.5. On a full, lossy link of 64 kbit/s the p99 is 2.2 to 3.7 s outward and 3.6 to 4.4 s inward, against an aim of 3 s.

## The problem

A writer's changes are numbered, and every clock says only how many of them a node has. So a small change cannot pass a large one. Coming in, a store takes no update while it fetches an epoch, which on a thin link is most of the time.

## The options

- **Priorities on the link** do nothing about either.
- **A second writer in the same store** lets a change pass on the wire. But it may depend on the first writer's changes, and then waits for them at the far end. It does nothing for the way in.
- **A second node.** A partial leaf already follows some keys on any epoch, and its changes can depend only on those keys. It needs nothing new in the store or the merge, and one more field in the hello.

We chose the last. `daemon/urgent` gives each request to the node that has its keys.

## What it gives up

Urgent keys cross the link twice, once for each node. A batch cannot have both kinds of key, and a watch across both is only as prompt as the pace.
A partial leaf makes no provisional claims, so an urgent claim needs either a link or the leaf's own zone.

A change of prefixes moves keys from one node to the other, and a client must still see its own writes. So nobody answers for those keys until the writes have gone to an upstream and come back.
The idempotency keys are then copied over. At first they were not, and a write that was repeated across the change counted twice.

## Measured

`leafbench -scene photos -- --urgent hold/` sends photos both ways over [journal 272's link](272-a-thin-link.md), and times 410 urgent writes each way.

| p99, run by run | Round trip | Outward | Inward |
|---|---|---|---|
| At first | 600 ms | 3.8 s, 4.3 s | 3.9 s, 5.4 s |
| | 90 ms | 5.7 s | 7.3 s |
| With probes | 600 ms | 2.4 s, 2.7 s | 3.1 s, 4.3 s |
| | 90 ms | 5.9 s | 5.3 s |
| With a small first piece too, as now | 600 ms | **2.2 s, 3.7 s** | **3.6 s, 4.4 s** |
| | 90 ms | **2.6 s** | **4.4 s** |

In the last two rows the link was thin from the nodes' start, and in the others only once they had met.

The shorter round trip being worse gave the cause away. On a link that is full from the first byte, the window took 1.4 to 1.8 s for its least round trip, and kept that much queued. So it now measures with small pieces that go alone.

The aim is still missed. The medians at 600 ms are 0.9 s outward and 1.4 s inward, and we take the tail to be TCP mending lost packets. Inward is slower because the lane asks for each update only once it has the last. To let two be on their way is the next thing to try.
The short queues also leave the link only 44% full inward, against 87% outward.
