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

## What this does not measure

The rig has a tenth of the documents, and no network, so it says nothing of waits. No rejoin was timed on real nodes.
Nor were `scatter`, `contend`, homecomings, zones or folds with many deadlines, where most of the fixes lie.
