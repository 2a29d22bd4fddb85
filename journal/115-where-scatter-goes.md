# Where the time goes on `scatter`

**Status:** a record. **The target of 60 s is missed, and so are the guards.**

**Summary:** at full size on 30 nodes, `scatter` did not converge in ten minutes, queued writes without bound, and could not be audited. Now the median node takes 154 s and the last 433.
The audit finds no wrong answer, but overloaded nodes refuse writes with a 503, which breaks the benchmark's rule that no request may fail. The limit is each node's one core.
This entry accounts for the time and the bytes. Entries [112](112-two-faults-in-withdrawing.md), [113](113-one-change-withdraws-a-backlog.md) and [114](114-runs-become-tables.md) have the changes.

## Every run on 30 nodes

Each is one run of `--workload scatter --seed 7 --scale 1 --depots 30 --moment 0.1 --age 2`, with injected delay and loss. The floor is 29.7 s, or 19.1 s for the split.
Six nodes shared each eight-core VM, or five in the last row, with a core each. The VMs' speeds differ by up to three times.

| Build | VMs | Outage | Seconds (median node) | Lag p99, s | Peak MiB | Audit |
|---|---|---|---|---|---|---|
| `c6e7e6c` | two-core | | no node in 600 | 489 | 1,428 | none |
| a first sift, with the old list | eight-core | | 566 (322) | 129 | 2,166 | **27 beaten values unlisted,** since [fixed](112-two-faults-in-withdrawing.md) |
| runs become tables; no sift | eight-core | | a VM was lost at about 130 s, when a node had a third of the backlog | | | none |
| `5556803` | eight-core | an even split for one hour, and flapping links | 487 (274) | 67 | 1,297 | no wrong answer; **18,528 writes refused** |
| about `8adc46c`, where six sifts of ten passed their limit | eight-core | flapping links | 658 | | | none: a VM was lost during it |
| just before `6ae5ad1` | two-core | | **433 (154)** | 13 | 1,254 | no wrong answer; **21,469 writes refused** |
| `f3b4be3` | eight-core | flapping links | 615 (193) | 9.5 | 1,737 | no wrong answer; **45,025 writes refused** |

A refused write was sent again until it was taken. Counted from when they were first due, such writes waited 93 s at p99.9 on the two-core VMs. Reads waited 117 ms.
In the last row writes waited 208 s during the return and 223 s in the minute after it, so that run does not show an overloaded node recovering while the load goes on.

## The bytes

The 300 MB that each node received were not mostly backlog. Live sync is 250 kB a second, which is 150 MB in ten minutes.
A returning node's backlog was about 14 MB in ten runs. Sifted, it is one run of about half that. The difference between the epochs is 71 MB.

## The core

Before any depot returns, a node uses over half of its core. These are percentages of one core, from profiles of a node that stayed.

| Work | At rest | In the return, with no sift |
|---|---|---|
| its clients' writes, 1,000 a second | 25 | 31 |
| of which, looking into the overlay's tables | 4 | 9 |
| its clients' reads | 4 | 7 |
| live sync | 13 | 9 |
| taking in runs | | 29, at 1.7 µs a row |

So a backlog gets under a third of the core. Unsifted, it is over 40 million rows, and sifted it is 15 million.

This is how the run on two-core VMs went:

1. The returning nodes swapped after 25 s.
2. They sifted for 31 to 49 s, and one fast node for 14. Each listed 1.2 million values.
3. Most of the nodes that stayed had everything after 110 to 190 s, and most returning ones after 220 to 320 s.
4. At about 275 s the overlay's size brought a compaction forward, while the slowest nodes were still catching up. A fold took three minutes. Writes had begun to queue on some nodes from 90 s, and did so on most during the fold.

## What 30 nodes distort

We changed nothing in the benchmark. These make it differ from 600 depots, in both directions.

- A node makes twenty depots' writes, each of which reads its document. A real depot would spend 1% of its core on that, not 25 to 40.
- A returning node lists 1.2 million beaten values. A real depot listed 113,000 in the run below.
- A backlog is too long for one run, so unless it is sifted its runs repeat one another.
- In a played hour the depots that stayed finish first, so their values are the earlier ones. Only 45% of a returning node's rows were beaten.
- On the other side, 600 depots have more rows between them, and a busy document has twenty times the writers.

So we also ran 60 depots of the real size, with a tenth of the documents and of the links' speed. There the links are the limit. Twenty nodes shared eight cores, so the waits mean nothing.

| One run each, both with clean audits | Seconds (median node) | Swapped, median | Received by a depot that stayed, MB |
|---|---|---|---|
| `d5277a1`, with a Removal for each beaten value | 240 (203) | 51 | 34.9 |
| `7620eee`, with sifts | 131 (103) | 24 | 15.7 |

The earlier swap is the work of other changes between those builds. The same two kinds of build took 15.5 and 15.5 s on `freight`, and 28.6 and 29.1 s on `churn`, on six nodes at a tenth of the scale.
That was one run each on a busy machine, with `f3b4be3` as the later build. Its writes waited less on `churn`, and more on `freight` (561 ms at p99.9, against 138).

## Shedding

A write that has waited 5 s behind others is refused with a 503. The first version went by the clock alone, and refused the writes of an idle node that had been paused.
The queue now keeps its own clock, on which no single turn counts for more than a second.

## Tried, and not kept

Starting the search of each table from where the key lay in the one before. It took 63 to 65 µs for 40 tables, against 65 to 66.

## What would be next

- **No early compaction while any depot is catching up.** The rule asks only about neighbours. This alone might take 100 s off the last node.
- **Merging backlogs by key range before they spread.** It is the only design that we know of which could reach the floor, since each returning depot still sends its own total for every counter, and values that other returning depots beat.
- **A list of superseded values that takes a backlog as one sorted file.** Listing is most of the sift.
- **Tables that merge past one run's size for each writer.** With no quorum a node of this size gains tables without bound, and each slows its reads.
