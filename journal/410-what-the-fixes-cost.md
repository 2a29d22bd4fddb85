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
We have not timed `scatter`, `contend`, homecomings, zones, the fold that moves to format 10 or folds with many deadlines, where most of the fixes lie.
