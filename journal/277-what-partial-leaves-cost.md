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

The upstream took fewer writes from clients with 500 leaves than with one, so its processor time understates their cost. Its rate also falls with one leaf as its overlay grows, and these runs do not tell the two apart. Feeding it from other depots would.

Four times the cores did not speed the refills after an epoch, and only two were busy. The limit was probably the leaves, which were 23 to a core. That has not been checked.

## Ten thousand writers

The worry was the relay's reports, which have an entry for each writer. They grew fourfold, and the processor threefold, but lag hardly moved: see [the table](../docs/scale.md#ten-thousand-sites). Where that time goes has not been profiled.

## A misleading run

The return after three epochs first took 6.6 s, and then 6.8. Both times a test was running on the leaf's one core. With that core free it took 3.5 s. A leaf rewrites its whole extract, which is a second's work, so a busy one is slow to come back.
