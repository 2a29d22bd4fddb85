# Results of the first design: 600 depots, simulated

**Status:** a record. All of it was measured with the first merge, and only the last row of [Behind NAT](#behind-nat) with the present transfer scheduler. [The results page](../docs/results.md) has the present figures.

**Summary:** 600 whole replicas, on a simulated network and with a fiftieth of the data, converged in about 23 s after a third of them returned. The processor is not simulated, so this tests only how the protocols behave together.

We did not have 600 machines. At first this was the only evidence at that size with links that press: whole replicas (store, mesh, relay, compact and rejoin) on a simulated
`leo` network, **with a fiftieth of the documents and writes**. It shows how the protocols behave together. It does not show that the 60 s target is met.

    TIDELINE_SCALE='-depots 600 -link-shrink 25' GOMEMLIMIT=30GiB go test ./lab/sim -run AThird -v -timeout 0     # and -together

All depots join and become voters. A third are cut off, through three hours of `freight` and three compactions. The links heal with the load running,
and the clock stops when the slowest depot has the newest epoch and every earlier write. A run of 600 takes six to ten minutes on about four processors.

## The main job

At `af24d9d`, on links of a twenty-fifth, once each with a new seed. Times are simulated seconds from the heal. The floor is the compressed net change over all uplinks, with no room for the live load.

| Depots | Those cut off | **Converged** | Floor | Swapped: median, last | Live lag, p99 | Control at rest, kB/s |
|---|---|---|---|---|---|---|
| 60 | each alone | **9.7** | 0.7 | 8.2, 9.1 | 0.6 | 4.6 |
| 600 | each alone | **22.7** | 6.7 | 11.0, 17.3 | 1.3 | 11.8 |
| 600 | together | **20.5** | 5.3 | 9.7, 12.9 | 1.3 | |
| 1,000 | each alone | **41.4** | 11.2 | 17.8, 38.6 | 1.8 | 13.3 |

All ended with equal digests, every increment counted once, nothing quarantined and nothing refused. `4cb3be4` took 9.7, 23.1, 22.1 and 39.5 s.

Control traffic here is not flat from 60 depots, but nearly so from 600, and under 1% of a real uplink. Each depot writes only once a second, so a small swarm has little to report. With the real 50 a second, the relay's
reports to one of 20 nodes came to 5.7, 4.2, 3.8 and 4.2 kB/s for 60, 200, 600 and 1,000 writers (`TestScaleBytes`), and the mesh adds [about 2](09-finding-the-swarm.md).

Before [snapshots were put ahead of runs](32-who-gets-the-uplink.md) and [runs halved](28-packing-runs.md), 600 took 43.9 and 38.4 s, with 3 sources for each fetcher and not 12.
On links of a fiftieth that build was on course to miss 60 s when it was stopped, and that case has not been run again.

## Behind NAT

Here only 30 of the 600 can be dialled ([hubs](../docs/networks.md)), and each of those has a link of 255 Mbit/s, shrunk like the others. A third of the rest return. One hub goes silent 4 s after the heal, and the clock does not wait for it.

    TIDELINE_SCALE='-depots 600 -hubs 30 -hub-dies -link-shrink 25' GOMEMLIMIT=20GiB go test ./lab/sim -run AThird -v -timeout 0

| Commit | **Converged** | Floor | Swapped: median, last | Live lag: p99, worst |
|---|---|---|---|---|
| `1ca0c4b`, with the first bulk schedulers | **28.4** | 7.6 | 15.3, 24.6 | 0.8, 3.5 |
| `7f22022` | **25.9** | 7.6 | 12.2, 16.7 | 1.0, 4.9 |

These are one run each, both on the first design's merge, and both audits were clean. The processor is not simulated, so they do not show whether a hub's cores can keep up.

## A split, a rollout, and a tenth lost

The same package's other two tests, at 600 depots, on builds before `1514835`. All were audited.

| | Links | Live lag: p99, worst | |
|---|---|---|---|
| Three epochs, and a minute of flapping links | 1/25 | 4.9, 10.3 s; **6.2** s through the last heal | One compaction came through meanwhile. Converged 11.5 s after the last heal |
| A rollout | 1/25 | **5.7**, 10.2 s | Votes do not shrink with the links, and took 17 of their 75 kB/s |
| | 1/5 | 1.1, 1.9 s | It cost a depot about 0.2 MB |
| A tenth go silent, under steady load | 1/25 | 1.4, 3.3 s | |
| | 1/5 | 1.3, 3.4 s | |

## What shrinking distorts

- **Control traffic does not shrink,** nor do frames' headers. On links of 1/50 they and the live load fill 62% of an uplink before the heal, where the
  real share should be nearer 10%. So such a run is too harsh. Links of 1/25 make up for it, and somewhat more: they leave about 47 kB/s to spare, against
  34 to scale. The two do not prove bounds on the real time.
- **Small pieces compress worse.** Differences are 1.9 times the net change, against [about 1.1](54-first-results-on-vms.md#sizing) in a first round at full size.
- **The processor is not simulated,** except that building a fetched epoch is charged 7 s, range by range. Folds, scans, making differences and
  applying the backlog are free, which flatters the result. Frames wait up to 10 ms to be handled.
- **Only frames' bodies are counted.** Loss stalls a stream, but there is no congestion control, TLS or packet header.
- **Documents keep five of their twelve fields,** all four busy ones among them, and every disk starts as a copy of the founder's.
- **The outage is its net effect,** played in about a minute. Links are unshaped until 10 s before the heal. Lag is sampled, and rounded up to 0.1 s.
