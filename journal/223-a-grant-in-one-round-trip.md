# A grant in one round trip

**Status:** in use. The miss while the home fetches an epoch has since been [mended](327-homes-and-leaves-against-their-targets.md).

**Summary:** a home's answer carries its latest changes, so the asker shows the grant at once. A node that fetches an epoch dials a second connection for requests. A grant takes about 1.1 round trips, but 2 or more from a neighbour that is filling its uplink for the home's fetch.

## The problem

A forwarded write is answered once the asker shows it. The floor is one round trip of the path, and two syncs. The relay holds a change for up to 200 ms at each hop under load, and a node that is fetching takes none.

## Each change

The figures are medians on `leo`, in round trips of the path, from `lab/cmd/homebench`. Those before a change are single runs on a busy machine.

| Change | Before | After |
|---|---|---|
| The answer carries the spans that the asker lacks, up to 8 KiB | not measured | 1.07 to 1.15 through a hub |
| A node with over a second of fetching to go answers 202 at once, unless its client named a `wait` | 25, which is the 5 s wait | 1.58 |
| That node dials a bypass to each neighbour | 1.58, and 1.57 on `geo` | 1.10 to 1.14, and 1.02 |
| `ask` forgets a request once it is answered | 56,659 of 131,072 simulated requests answered, at 2,560 a second | 130,325 |
| `ask` queues a burst, where it dropped all past 256 | 130,325 | all |

The relay is told of carried spans only 10 s later, and only if it has not had them by then. Told at once, it would have a gap in what it passes on, and close that with a run.

A fetch shares the live connection with requests, so they waited behind its blocks and its lost packets. Moving fetches to connections of their own would have touched every return. A bypass is dialled only by a node that has to do with a zone.

## What is still missed

With the home fetching, a grant through a hub took 2.0 and 2.9 round trips before bypasses. That case was not timed again. The benchmark now asks from a neighbour which is itself a source of the fetch: 2.05, 2.10 and 3.82 on `leo`, the last on a machine that was short of cores, and 1.16 and 1.65 on `geo`.
The likely cause is the queue in that neighbour's full uplink, which no second connection avoids. That has not been traced. To empty the queue would slow every return.

At the home, p99 was 3, 9 and −1% over a plain write's with 10,000 pairs, and 2 and 16% with 3,000. One `geo` run stopped early, when a link that had just healed dropped again and a request got `home_unreachable`.

## The figures

Five real nodes on one 32-core AMD EPYC machine, behind [the benchmark's links](../docs/bench.md), three runs: `go run ./lab/cmd/homebench -fetch 80`, and with `-link geo -fetch 30`, of which two runs finished.

| A grant | Target | `leo` | `geo` |
|---|---|---|---|
| At the home, cut off: p99 over a plain write's | 10% | −1 to 9% | 2 and **16%** |
| From a neighbour: the median, in round trips | 1.2 | 1.09 to 1.20 | 1.02 |
| Through a hub | 1.2 | 1.07 to 1.15 | 1.01 |
| Through a hub, while the asker fetches an epoch | 1.2 | 1.10 to 1.14 | 1.02 |
| While the home fetches one, from a neighbour whose uplink that fills | 1.2 | **2.1 to 3.8** | 1.16 and **1.65** |

The same bookings cost the swarm far less with homes. The first two rows are `go test ./lab/zonesim -run - -bench Bystander -benchtime 1x`, three runs on one core.
The rest are one run each of `tideline-lab bench rejoin --workload NAME --age 0 --hours 2 --moment 0.3 --bookings-every 10 --margin 8s --seed 7`, on six nodes.

| | `contend` | `homed` |
|---|--:|--:|
| Another node's processor, to apply and fold one write | 103 to 159 µs | 6.5 to 9.7 µs |
| Its bytes on a link | 60 | 31 |
| Seconds to converge | 28.0 | 11.1 |
| All of a node's processor meanwhile, its own clients included | 12.9 s | 3.6 s |
| A compaction under load | 9.5 s | 1.4 s |
| Peak memory | 689 MiB | 374 MiB |
| Berths granted and then lost, in about 50,000 bookings | 28,614 | 0 |
| A write's wait at p99.9, around the heal | 0.06 s | 5.4 s |
