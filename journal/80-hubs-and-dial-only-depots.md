# Hubs, and depots that can only dial out

**Status:** in use. It extends [entry 9](09-finding-the-swarm.md), whose random graph now joins only the hubs. [Networks](../docs/networks.md) is the operator's page.

**Summary:** the first design assumed that any node can dial any other. On satellite links most cannot be dialled, and many of those never found a
neighbour. Now a node that somebody has dialled is a *hub*, and every other node links to three hubs. Each hub works out its own share from its capacity. A node with
no other way to the swarm is never refused. Nobody configures any of this.

## The problem

We tried the first design with 3 reachable nodes and 37 that could only dial out. Between 11 and 15 depots never found a neighbour, and no alarm was raised.
A hub that had lost its disk was never refilled, although it had five live neighbours. There were three causes:

1. A node took at most 16 neighbours, and referred the rest to nodes that they could not dial.
2. Nobody knew who could be dialled, so most dials were wasted.
3. A snapshot could be fetched only over a connection that the fetcher had dialled. [Entry 81](81-fewer-round-trips.md) deals with that.

## The decisions

**How does a node know that it can be dialled?** A flag would be one more thing to get wrong at 600 sites, and the contract rules it out. So each node starts as dial-only,
and whoever it links to dials it back. The first connection that comes in makes it a hub until it stops. libp2p's AutoNAT works this way.

We thought of letting that lapse, for a node that is no longer reachable. But a healthy hub may have dialled all its links itself, so it would have needed a lease and a way to
renew it. And "reachable" is not a fact about one node anyway: two depots behind one NAT can dial each other. So a wrong claim must be harmless, and once it is harmless it need not
lapse. A node backs off from a peer that is known to be alive but does not answer.

**Who decides to end a link to a crowded hub?** Our first plan had each depot rank its links, and each hub shed those ranked lowest. On paper it failed in three ways. Two hubs could
shed a depot's two links at once. A pair of depots on one site each looked as if it had another way to the swarm. And the seed, being everybody's oldest link, could shed nobody. We did
not build it. Instead a crowded hub only *asks* its older neighbours to move, and a depot leaves once it has another well-connected hub. Only the depot knows whether it can.

**How many depots does a hub take?** Not a fixed number for each core, because a quiet swarm needs almost nothing and a busy one 2 to 4 Mbit/s for each depot. Capacity only sets a hub's *share*:
its part of all the hubs' capacity, and a quarter more. Whether the hubs are enough is a separate question. Each hub answers it from the measured rate of live sync, and its alarm says how many more are needed.

A core is counted as 32 Mbit/s. That is an estimate. Encoding and decoding a change took 1.1 to 1.6 µs together, for 6 to 17 bytes, and we allowed for TLS and the kernel.

**Not built: relaying connections through a hub,** as Syncthing's relays do, or punching holes in the NAT. A relayed connection crosses the hub's link once for each pair of depots, so it
saves nothing over the hub being a neighbour. Hole punching would let depots use one another's uplinks, but does nothing in a true star, and fails on many carriers' NATs.

## What each part is worth

Each row is the finished mesh with one part taken out, on the simulated network, one seed each (`go test -v ./internal/protocol/mesh`). Most use 120 nodes, of which 6 are hubs, one of them thin.

| Without | Result |
|---|---|
| never refusing a node with no other way | with one hub, 24 nodes never form a majority |
| knowing who is a hub | 23 depots make 836 dials a minute at rest, against none |
| dialling back | a node whose port is opened later never becomes a hub; nor do those that join a swarm through one seed |
| asking depots to move | the seed keeps 108 of 114 depots, against 92; the fair share is 68 |
| backing off | in a swarm that has become a star, each depot dials 2.6 times a second for ever, against 0.4 |
| gossip that grows with a hub's neighbours | all have three hubs after 29 s, against 6; and each depot sends 1,624 B/s, against 624 |
| drawing hubs in proportion to their capacity | **no difference,** as each hub keeps to its share anyway. It was removed in `f54bb52` |

At 600 nodes, of which 30 are hubs (`9fc3da0`; simulated seconds):

| | `leo` | `geo` |
|---|---|---|
| from a cold start with one seed, until every depot has three hubs | 2.6 | 16.9 |
| from the seed's silent death, until every depot has three others | 5.3 | 17.5 |
| most depots on one hub, for a fair share of 58 | 81 | 81 |
| on the thin hub | 10 | 12 |

A third of the depots, returning at once, each had three hubs on the newest epoch in 1.3 s. With a single hub, all 600 were in a majority 0.9 s after starting. Where all can be dialled,
the figures of entry 9 still hold, and 1,000 nodes now settle in 2.6 s and not 3.6.

The whole job was played too, on 600 simulated replicas with [a fiftieth of the data](60-first-results-simulated.md#behind-nat). A third of the dial-only depots returned, and one of the 30 hubs went silent
4 s later. All had converged 25.9 s after the heal, for a floor of 7.6 s. It was later played [on 60 real nodes](101-what-holds-a-hub-back.md#later-runs-with-hubs).

## What went wrong

- **We left the discovery of hubs to gossip.** At 120 nodes that took 6 s and looked fine. At 600 it took 52 s, and on another run over a minute, because a hub with 570 neighbours comes round to each only
  every 15 s. A hub now names new hubs at once to neighbours that lack links.
- **A restarted depot whose seed was dead** dialled members at random, and nineteen in twenty were behind NAT. The roster now remembers who has been a hub.
- That extra write to the roster uncovered an older fault. A proposer named the next voters from a copy of the roster that could be older than its cut, and so left out a depot that had just joined.
- **The first run of real processes crashed,** although the simulator had passed. Code had mixed the time at which a tick began with the time now, and got a negative duration. Simulated time stands still within a call, so only a real clock could show it.
- We expected a star to need a longer quorum lease, for its extra hop. It does not, as the hub hears everyone directly. The longer lease only made a cut-off node slower to call itself stale, and a test said so.
- **A star hides nothing.** With eight neighbours, one link that crawls goes unnoticed. With one, it fails promise 5. Of the first 2,000 simulated histories in a star on the new bulk scheduler, three did not converge. Two had
  a link whose estimate of the round trip could only fall, so that its window stayed at two blocks. In the third, a wrong piece kept coming back to the hub from depots that had it half fetched.

## Limits

- A hub's share has only an upper bound. A hub that starts late may get few depots until others fail.
- A dial-only depot's uplink carries only its own changes, so the hubs pay for all the rest. [Networks](../docs/networks.md#how-many-hubs) has the arithmetic.
- The alarm counts live sync alone. Hubs that are enough for that may still be too few to bring a storm home in 60 s.
- Hubs that cannot dial one another are joined only by the depots that happen to link to both.
