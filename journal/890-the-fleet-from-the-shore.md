# The fleet, from the shore

2027-01-10

**Status:** built. Simulated alone at full size, and run on swarms of up to five real nodes. It has never run among 600 or 3,000 real ones.

**Summary:** every full node keeps a row for each site, which is flooded slowly between neighbours, and only when it changes. A return of 200 of 600 depots costs each 241 kB, about 0.14% of what it sends anyway.
An idle ship pays 0.9 MB a month. With 3,000 sites the answer takes 15 to 36 ms. The price is age: word of a large fleet is up to 40 s old, and a bill up to an hour.

## The problem

A ship behind NAT was known only to its upstream, and only while it was linked. Any other node said `not here`, whether the ship was at another hub or had been silent for weeks. Its backlog, its return and its bill could be read only aboard.
A depot's stage and bill could be read only at that depot.

## The options

Only the last was built. The others' figures are reckoned.

| Option | For | Against |
|---|---|---|
| Ask every hub, at each request | nothing is sent while nobody looks | Prometheus always looks. A search costs a frame on every link. A node that is cut off has no answer, and a dead hub takes its ships with it |
| A document for each site | it is durable, and spreads already | An idle swarm would never be idle, and every leaf with all keys would pay for 3,000 sites. No change crosses from a depot that is fetching an epoch, which is when its stage matters |
| More columns in the mesh's gossip | it exists | That sends whole tables, at 1,500 B/s. Rows of 28 bytes for 3,000 sites would make a table 35 times as long as that of 600 depots, and word of every depot as much older |
| A spanning tree | each row crosses to a node once, and not about four times | It must be mended during a return, just when the rows come. It could save at most 0.1% of that return |
| **Flood changes, slowly** | no state but the table and each link's debts | each row crosses each link |

Three things make it cheap.

- **Silence is free.** No row says that a ship is still there. It is taken to be while its upstream is in touch by the mesh, and has not said otherwise. A row for each of 3,000 signs of life, every 45 s, would cost each depot 7 kB/s.
- **A change must last** for twice the gap between frames. Every epoch takes every site through `rejoining` and back.
- **A bill is told when it has moved by 3%,** and never more often than the fleet's size allows.

## What it costs

`go test ./internal/replica/fleet -full-size -v` plays this protocol alone on `leo` links, with eight neighbours to a depot and a mesh that is never late. Each frame is billed 128 bytes for headers.

| | 600 depots | 130 depots, 2,870 leaves |
|---|--:|--:|
| A depot sends in five quiet minutes, with no bill due | | 0 |
| … while a ship comes and one goes every 5 s | | 126 B/s |
| … as a third leave | 10 kB | |
| … in their return: mean, most | 241 kB, 528 kB | 505 kB, 1,103 kB |
| All know that they have left, after their links close | | 26 s |
| All know that they are back, after they are | 22 s | 40 s |
| An empty table is whole | | 36 s |

Bills were not played for long enough to measure. Early in a month, when each moves by 3% in an hour, they should add about 200 B/s, and much less later.
A real leaf in the simulator, idle but for an epoch an hour, spends 0.9 MB a month on reports.

With 3,000 sites, a sweep of the table takes 0.6 ms every 10 s, and its file has 87 kB. These are of one real node on one core, whose file had 2,999 made-up ships. The machine had over twice as much work as cores.

| Three runs each | |
|---|--:|
| `GET /v1/fleet`: 644 kB, or 79 kB with gzip | 15 to 36 ms |
| `tideline fleet` | 68 to 110 ms |
| `/metrics`, at a sole hub that reports every site | 92 to 107 ms |
| The page: from opening it to the first row | 0.9 to 1.2 s |
| … a key in the search; another order | 90 to 158 ms; 38 to 42 ms |

## The hard cases

- **A hub returns after days.** Its old rows still say that its ships are linked, and it is in touch again. So a node believes such a row only once the hub has been in touch for long enough to withdraw it. Until then the ship is `unknown`.
- **A ship moves.** Its old link lasts for two minutes more. A row's version is the time of the ship's last word, so the old hub's farewell is older than the new hub's greeting. Whichever hub hears the ship after a contrary row passes that row, whatever the clocks say.
- **A node that is cut off sees everybody leave.** If it shared that, each outage of one depot would send the whole table to all. So it keeps what it saw to itself unless it has a majority, and calls nobody `away`.
- **An upstream hears an idle leaf only every 45 s.** To answer each pulse would cost every ship about 25 MB a month. Only a zone's home pays for quicker word, and is missed in 22 s and not 55.

## How long an update has left

A partial leaf said `swapping`, with no time left, for the whole of a fetch. Its upstream now scales the pieces that it has made by the keys still to pass, and says so before each part.

| The keys are measured by | It said | It took |
|---|--:|--:|
| the manifest's ranges, which was the first guess | 16 s | 46 s |
| the snapshot's blocks | 49 s | 46 s |

A range has 2 to 8 MB, which is all of a typical share. On real nodes behind 1 Mbit/s it said 23 s, with 19 to go.

## The console

Its one loop read the status, then the members, zones, rules and leaves, and only then drew. At a leaf, the zones cost a question to the upstream every second, and by our reading, on a silent link it was that question which held the page at `current`.
Each list now has a loop of its own, and says how old it is once that matters. A leaf asks about zones every two minutes, or when the operator does.

## What still stands in the way

- A depot that is trading changes has no estimate, since nobody knows how much its neighbours have for it.
- A refill's estimate leaves out the changes since the epoch that have yet to be packed.
- A forecast goes by as long as the site has run, so it is poor in the first hours after a start.
- In a mixed swarm, rows do not pass through depots on 0.4.0.
