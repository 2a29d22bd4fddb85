# 277. What partial leaves cost

Status: in use. A second's news is coded as a stream, which takes a sixth of the bytes. [The guide](../docs/partial-leaves.md#what-it-costs) has the present figures.

## News

The first build packed each writer's rows as a run, so that no part depended on another. That was a wrong guess. A run learns its odds afresh, and 50 edits are too few to learn from. It also spells every key, and the benchmark's end in 64 random bits.

These are for a hundredth of full-size `freight`, which is 300 edits a second. They are means over 20 shares and 40 s, from `lab/cmd/partialbench`, in one run each on a busy machine.

| Form | kB a second | GB a month, of payload | Upstream, ms | Leaf, ms |
|---|--:|--:|--:|--:|
| Runs | 6.88 | 17.8 | 1.9 | 0.9 |
| [A stream](../docs/formats/stream.md), in a link's first 40 s | 1.66 | 4.3 | 1.0 | 1.5 |
| **The same, later** | 1.10 | 2.9 | 1.2 | 1.9 |

Naming keys by their places in the extract was not built. It could save at most the keys' 2.4 kB, which would still miss 7 GB, and the upstream would keep a table of all its keys.

The stream has three costs:

- The upstream remembers up to 1 MiB for each leaf.
- The leaf packs the news again for its log, since a restart has no stream. That doubles its work.
- Two ends that remembered different things would read wrong rows, and nothing would notice until the next epoch. So each part has a checksum of its rows.

## Memory

With a depot's budget a leaf peaked at 89 MiB after half a minute, which seemed to settle it. After reading all its keys and following for nine minutes, it reached 140. With a budget of 128 MiB, the same run peaked at 104. So that is its default.

## Five hundred leaves

Here one upstream serves 500 real leaves, which share 22 cores of a 32-core AMD EPYC machine. Each row is one run. One node cannot take the full rate from clients. At that rate, making the updates alone would take 0.6 to 0.75 cores.

| Its cores | Used, with one leaf | With 500 | The oldest view | All 500 have fetched | All are current after an epoch |
|--:|---|---|--:|--:|--:|
| 2 | 1.16, at 20,800 writes/s | 1.47, at 10,200 | 1.4 s | 354 s | 63 s |
| 8 | 1.17, at 24,400 | 1.64, at 16,800 | 1.1 s | 80 s | 84 s |

The upstream took fewer writes from clients with 500 leaves than with one, so its processor time understates their cost. Its rate also falls with one leaf as its overlay grows, and these runs do not tell the two apart. Feeding it from other depots would.

Four times the cores did not speed the refills after an epoch, and only two were busy. The limit was probably the leaves, which were 23 to a core. That has not been checked.

## Ten thousand writers

The worry was the relay's reports, which have an entry for each writer. They grew fourfold, and the processor threefold, but lag hardly moved. Where that time goes has not been profiled.

Here 20 simulated hubs on `leo` share out the writers: `TIDELINE_RELAY_NODES=20 go test ./internal/protocol/relay -run ScaleWriters -v -timeout 30m`, one run, which needs 11 GB.

| Writes a second | Writers | Lag, p50 and p99 | Of a hub's uplink | Its reports; during an epoch's rollout | Its processor, with the test's own work |
|--:|--:|--:|--:|--:|--:|
| 3,000 | 600 | 0.30, 0.76 s | 2% | 11; 16 kB/s | 0.05 cores |
| 3,000 | 10,000 | 0.30, 0.77 s | 3% | 25; 103 kB/s | 0.06 |
| 30,000 | 600 | 0.35, 0.75 s | 9% | 14; 19 kB/s | 0.09 |
| 30,000 | 10,000 | 0.37, 0.81 s | 17% | 61; 166 kB/s | 0.28 |

## A misleading run

The return after three epochs first took 6.6 s, and then 6.8. Both times a test was running on the leaf's one core. With that core free it took 3.5 s. A leaf rewrites its whole extract, which is a second's work, so a busy one is slow to come back.
