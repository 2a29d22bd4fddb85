# 410. What the fixes cost, against f4a07a2b

We compared `f4a07a2b` with `889feeb3`, in turn, three times each, on a quiet machine with 32 cores. Both commands have 600 writers, and ran at once:

    tideline-lab bench rig --workload freight --seed 11 --age 2
    go test ./internal/storage/store -run xxx -bench ClaimsOf600 -benchtime 1x

| Processor time | `f4a07a2b` | `889feeb3` |
|---|---|---|
| A return, s | 0.74, 0.77, 0.62 | 0.68, 0.62, 0.66 |
| A write while offline, µs | 57, 43, 42 | 47, 42, 57 |
| Receiving a live change, µs | 2.5, 3.3, 3.0 | 3.3, 2.5, 2.5 |
| A fold, s | 1.08, 1.17, 1.08 | 1.04, 1.19, 1.12 |
| Judging a claim in the rig, µs | 67, 71, 59 | 72, 61, 58 |
| Folding one there, µs | 64, 76, 68 | 87, 62, 64 |
| A live claim in the store, µs | 43, 50, 40 | 46, 41, 48 |
| A restart, µs for each claim | 28, 26, 25 | 28, 25, 29 |
| [Reviewing a draft](351-an-epochs-time-and-its-cut.md), µs for each claim | none | 1.1, 1.1, 1.1 |

The runs of one commit differ by up to a third, so a cost of a tenth would not show. The counts are steadier.
The bytes sent are the same in every phase. A write allocates 1.1% more, judging a claim 1.6% more, and folding one 3.2% more.

We repeated that at `719b1018`, where those counts were unchanged:

| Processor time | `f4a07a2b` | `719b1018` |
|---|---|---|
| A return, s | 0.82, 0.73, 0.54 | 0.57, 0.68, 0.65 |
| A write while offline, µs | 58, 46, 42 | 46, 60, 37 |
| A fold, s | 1.33, 1.11, 1.13 | 1.08, 1.40, 1.08 |
| Judging a claim in the rig, µs | 66, 66, 64 | 60, 62, 65 |
| A live claim in the store, µs | 44, 47, 46 | 46, 50, 47 |

We repeated it at `a3ebea9b`, with `scatter` at `--scale 0.02` beside it. That machine was busier, and its slow spells hit both commits:

| Processor time | `f4a07a2b` | `a3ebea9b` |
|---|---|---|
| A return, s | 0.61, 0.89, 0.86 | 0.81, 0.85, 0.60 |
| A write while offline, µs | 47, 73, 66 | 66, 68, 50 |
| A fold, s | 1.00, 1.42, 1.42 | 1.41, 1.38, 1.16 |
| Judging a claim in the rig, µs | 59, 98, 96 | 98, 84, 68 |
| A live claim in the store, µs | 48, 66, 60 | 68, 68, 60 |
| `scatter`: a return, s | 0.74, 1.08, 1.05 | 1.17, 1.04, 1.05 |
| `scatter`: a write while offline, µs | 316, 447, 449 | 460, 442, 385 |

The bytes sent are still the same. A write allocates 1.8% more, judging a claim 1.6% more, and folding one 3 to 4% more.

At `64d00d64` most of the runs were slower than any of `f4a07a2b`'s. We have not found out whether that is the fixes or the machine:

| Processor time | `f4a07a2b` | `64d00d64` |
|---|---|---|
| A return, s | 0.64, 0.63, 0.65 | 0.77, 0.69, 0.73 |
| A write while offline, µs | 47, 44, 41 | 66, 53, 63 |
| A fold, s | 0.93, 1.02, 1.12 | 1.28, 1.07, 1.34 |
| Judging a claim in the rig, µs | 66, 61, 58 | 57, 66, 81 |
| A live claim in the store, µs | 50, 52, 46 | 51, 46, 50 |
| `scatter`: a return, s | 0.90, 0.89, 0.92 | 1.07, 0.89, 0.94 |
| `scatter`: a write while offline, µs | 320, 317, 314 | 350, 322, 294 |
| `scatter`: receiving a live change, µs | 3.4, 3.8, 3.9 | 5.6, 4.6, 5.0 |

The bytes sent and allocated are as at `a3ebea9b`.

## A rejoin on real nodes

We compared `f4a07a2b` with `9acda674` in the same way, on six depots and ten cores. Every audit was clean.

    tideline-lab bench rejoin --workload freight --condense --age 1 --hours 1 --moment 0.3 --scale 0.02 --margin 3s --seed 6113

| | `f4a07a2b` | `9acda674` |
|---|---|---|
| The return, s, for a floor of 4.0 | 9.6, 10.3, 8.8 | 9.3, 9.7, 9.0 |
| `read_ms` | 5.1, 5.1, 7.1 | 13.8, 7.9, 5.9 |
| `write_ms` | 8.1, 13.2, 11.2 | 12.0, 12.6, 9.1 |
| Memory, MiB | 142, 134, 140 | 139, 143, 140 |

`scatter` and `contend` ran beside it, on other cores. We had allowed them only 85 s, and neither ended in that time on either commit.

## What this does not measure

The rig has a tenth of the documents, and no network, so it says nothing of waits. The real nodes were few, and had a fiftieth.
We have not timed `scatter` on real nodes, `contend`, homecomings, zones, the fold that moves to format 10 or folds with many deadlines, where most of the fixes lie.
