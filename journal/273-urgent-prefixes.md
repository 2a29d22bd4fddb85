# Urgent prefixes

**Status:** in use.

**Summary:** A leaf runs a second, partial leaf for its urgent prefixes, with a writer and a link of its own. A hold behind a photo of 1 MB on 256 kbit/s arrives in 0.9 s, and took 36.5. On a full, lossy link of 64 kbit/s the p99 is 4 to 7 s, against an aim of 3 s.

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

## Measured

`leafbench -scene photos -- --urgent hold/` sends photos both ways over [journal 272's link](272-a-thin-link.md), and times 410 urgent writes each way.

| Round trip | Outward: median, p99 | Inward |
|---|---|---|
| 600 ms | 0.68 s, 3.76 s | 1.69 s, 3.91 s |
| 600 ms, again | 1.24 s, 4.31 s | 1.87 s, 5.40 s |
| 90 ms | 0.30 s, 5.73 s | 1.64 s, 7.30 s |
