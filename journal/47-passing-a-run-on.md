# Passing a run on as it comes

**Status:** replaced by [entry 75](75-one-scheduler.md), which passes every run on as it comes and needs no promises. The pause in shedding links was [measured and removed](82-two-heuristics-measured.md).

**Summary:** on geostationary links a backlog took 35 s to spread, where the links needed 14. Each hop cost seven seconds, because a node passed a run on only once it had all of it.
We let a node announce a run that it was still receiving, and forward its chunks as they came. That saved about five seconds. Our first version could send a dead depot's run round in a circle for ever.

**Background.** A *run* is a writer's packed backlog, sent in *chunks*. A *fetch* is a request for one, and it *moves* when the node gives up on one source and asks another. A source's *line* is its queue of fetches.
A *promise* here is a node's word that a run is on its way to it, which is known elsewhere as cut-through forwarding. To *shed* a link is to close one that is surplus.

2027-01-04

**The problem.** With [the fetch mended](46-a-long-path.md), the backlog still took 35 s on `geo`, where the links need 14. A log of every fetch showed where they went. All figures are single runs in that entry's rig.

- **Each hop took seven seconds:** one round trip to hear of a run and ask for it, four or five for TCP to get up to speed, and one to mend a lost packet. A run was passed on only once whole, so those who stayed were idle for 15 s after the swaps.
- **The mesh cut links that were at work.** At the swap, links between epochs became surplus, and each node shed its oldest. Nothing is shed now for 45 s after a swap.
- **Fetches moved too readily,** after little more than a round trip, and often just as their source began. A tenth of the bytes were sent twice. A move now waits for eight round trips, and a short line counts in choosing a source.
- **Small things waited behind large ones:** the last few bytes of a run waited for every other run to have a turn, and another writer's single change waited for a whole run. Both now go first.
  The simulator found the second, when a test that had passed by the order of a shuffle stopped doing so.
- **Clocks were reported eight times a second,** to no purpose. At twice in a round trip, a node at rest sends a quarter less.

| Option for the hops | |
|---|---|
| Smaller runs | They [can end only with a layer](23-long-runs.md) |
| Hand runs over before the swap | No change may cross between epochs |
| Serve first those whose uplinks are idle | 65.5 s with it and without; removed in `e185767` |
| **Promise a run from its first chunk, and pass the chunks on** | Chosen: from 70 s to 65.5. On `leo` the rig shows no difference, and 450 simulated nodes took 25.3 s against 26.1, with all of these changes |

[We had turned that down](42-pieces-in-a-pipeline.md) because a node would offer what it does not hold. So a promise is kept apart from the clock, and nothing but the choice of a source goes by it.

**Why a tenth was resent.** The node paces what it hands to its links, but some 80 kB could wait on each, and left together when their windows opened. On a thin uplink, chunks and the kernel's share are now a quarter
as large, and on a long path runs get 82% and not 85. That took 65.5 s to 62 and 63, and about halved what returning depots resent.

**A wrong claim.** We wrote that promises could form no lasting cycle, since each rests on bytes from a holder. A review tried it: with full uplinks, the start of a run whose holder had died went round for ever, in 11 trials of 80.
A node that has broken a promise now makes the next only on a holder's bytes, and none of 200 did.

**What it costs.** Chunks are passed on unchecked. A malformed run, which only a bug or bad memory can make, would close every link that it had crossed, and not just the first. No node would apply it.

**What remains.** Nothing flows for the first seven seconds: a second to find the heal, and five round trips for two handshakes. Uplinks are half idle for ten seconds around the swaps, and the last node ends five seconds after the median,
usually behind one lost packet or one needless move. Live lag is still 3.6 s at p99 at rest, and 5 to 6 in the storm.
