# Finding the swarm

**Status:** in use, among the nodes that can be dialled. [Entry 80](80-hubs-and-dial-only-depots.md) adds those that cannot, and lifts the limit of 16 neighbours. The *roll call* is now called the quorum lease.

**Summary:** each node keeps about eight neighbours, drawn at random. Over those links it learns whether a majority is in reach, with no synchronised clocks, at a cost that hardly grows with the swarm.

2027-01-04

## The problem
The clock of the main benchmark starts when the links heal, so every second that a returning depot spends finding neighbours comes out of the 60.
A full mesh is 599 TLS connections and heartbeats for each one-core node. And a depot must know, with no synchronised clocks, whether a majority is in reach,
because that is its `stale` flag.

All figures come from the simulated network, on `leo` unless said, one seed each: `TIDELINE_LONG=1 go test -v -timeout 30m ./internal/mesh`.
Times are simulated, so the busy, shared machine did not affect them. They leave out the CPU cost of TLS. Bytes are frames' bodies, without TCP, TLS or framing.

## What we built
- **A random graph with slack.** A node dials below 8 neighbours, accepts anyone below 12, and accepts those in need below 16; above 12 it sheds slowly.
  A full node answers with referrals. Because of the gaps between these numbers, a healthy swarm neither dials nor drops.
- **A roll call.** Voters sign a numbered round in a bitmap. Once it shows a majority, only that fact and its age travel.
- **Presence as a table.** Nodes with the same roster send about three bytes a member, by position, within 1,500 B/s.
- **Two kinds of probe.** A node retries the neighbours that it lost itself, and dials one of the missing with a chance of missing/present each second.

| Nodes | 60 | 200 | 600 | 1,000 |
|---|---|---|---|---|
| sent by a node at rest, B/s | 1,547 | 2,041 | 2,275 | 2,681 |
| the same on `geo` | 1,578 | 2,116 | 2,691 | 3,137 |
| diameter (degree was always 8 to 12) | 3 | 4 | 4 | 5 |
| age of presence, median / oldest, s | 0.9 / 1.6 | 1.8 / 3.5 | 8.2 / 12.4 | 11.1 / 17.6 |
| all start empty with one seed, until all have 8 neighbours, s | 1.5 | 2.0 | 2.9 | 3.6 |
| split in two: until the smaller half knows, s | 7.3 | 8.2 | 12.6 | 12.2 |
| healed: until all are in a majority, s | 0.44 | 0.44 | 0.44 | 0.44 |
| links across, 3 s after a cut of 20 s / of 2 min | 253 / 246 | 497 / 841 | 1,568 / 2,563 | 2,593 / 4,248 |
| a third return, each alone: until all have 4 neighbours on the new epoch and know 30 holders, s | 0.84 | 0.54 | 0.94 | 1.04 |
| the same, having stayed in touch with one another, s | 0.86 | 1.0 | 1.34 | 1.38 |
| five hold the epoch: until all know of one / of all five, s | 0.12 / 0.5 | 0.16 / 2.6 | 0.16 / 4.2 | 0.22 / 10.8 |
| a tenth die: dials to each dead node a second, from the whole swarm | 1.0 | 1.0 | 1.1 | 1.1 |

## What else was tried
Each of these is the finished code with one part taken out.

| Variant | Result |
|---|---|
| Presence by name only, on the same budget (600 nodes) | Median age 26 s against 8, oldest 104 s against 12. Live nodes then look missing: 5,276 dials and 682 new links in a minute, against none |
| No retrying of lost neighbours (600 nodes, 20 s cut) | 57 links across against 1,568, and diameter 6. Gossip had not yet said who was missing |
| No probing of the missing (200 nodes, 2 min cut) | Not merged 2 s after the heal, when the test gives up: by then each half is content |
| Redialling every 10 s in place of every second (200 nodes, a third return) | 1.06 s against 0.54 |

The last was a wrong guess. We expected fresh dials to be what matters most; in a large swarm, the probes of those who stayed make up for most of their absence.
They are kept for small swarms, where there are few to probe.

Not built: SWIM, as in `hashicorp/memberlist`. It exists to declare nodes dead, which we never do, and it runs its own goroutines, clock and sockets, so the simulator could not replay it.
Nor did we derive the majority from presence: the table above shows that presence is over ten seconds old at full size.

## What went wrong
The first run at rest showed about one dial a second in the whole of a large swarm. A node that found its neighbours from the roster had never dialled its seed,
did not know whose address it was, and so counted it as missing. A seed is now matched to the directory by address, and the test bounds dials at rest.

## Limits
- A proof lasts 4 s up to nine nodes and 10 s at 600, plus three round trips (of at most 2 s) for each hop. For that long, a depot that is cut off does not yet say that it is stale.
- Presence ages in proportion to the swarm: at 10,000 nodes expect minutes, and a bitmap of 1,250 bytes would make the roll call the larger cost.
- Word of the newest epoch is believed and passed on unchecked. Enrolled nodes are trusted not to invent one.
