# Pieces in a pipeline

**Status:** replaced by [entry 75](75-one-scheduler.md), in which any run is passed on block by block. The rule that a few heavy changes count as a long gap remains.

**Summary:** a large backlog spread at a quarter of the speed that the links allowed. Its one source served all of its neighbours fairly, a piece each in turn, so no neighbour ever had a piece to give to another.
Letting one neighbour get ahead, as BitTorrent does for a lone seed, took the workload `large` from about 45 s to 34.

**Background.** A writer's backlog is sent as *runs*, and a large one as a series of them, called *pieces* here ([entry 23](23-long-runs.md)). A node that is only a little behind, across a short *gap*, is sent single changes instead.
The *floor* is the least time in which the links could carry the bytes.

2027-01-04

**The problem.** `large` converged in 45.5 s against a floor of 10. The bytes said why: each returning depot sent 68 MB, and those who stayed passed on nothing.

    tideline bench rejoin --workload large --depots 15 --docs 2000 --hours 0.6 --net-effect --link leo --writes stopped --seed 71

**A wrong guess.** We thought that its few heavy changes were being sent one by one, as live traffic, so we measured a gap in bytes as well as in changes. That gave 46.7 s. A log of every run sent then showed
the backlog going out in many pieces, **each to every neighbour in turn.** Fairness kept the neighbours level, so none ever had anything to give another. `freight` never showed it, as its backlog is one piece.

**The cure** is BitTorrent's for a lone seed. A source first serves whoever wants the piece that it has sent least often, so one neighbour gets ahead. The others may then ask that neighbour for their next piece, although it has only part of the backlog.
A fetch that has been put off for 30 s is served anyway.

Simulated seconds for 30 nodes on `leo`, over three seeds:

| Backlog | The links need | Before | After | The first source's copies, before and after |
|---|---|---|---|---|
| one depot, 20 pieces of 0.5 MB | 6.3 | 39.0 to 44.9 | **18.2 to 19.0** | 6 to 7; 2.1 |
| one depot, 4 of 2.5 MB | 6.3 | 38.1 to 42.7 | **26.2 to 27.4** | 5.3 to 6.1; 3.4 to 3.6 |
| five depots, 10 of 0.4 MB each | 12.5 | 21.2 to 21.8 | **15.7 to 16.0** | |
| five depots, one of 4 MB each | 12.5 | 24.2 to 27.0 | 24.4 to 25.1 | |
| ten depots, one of 1 MB each | 6.3 | 8.9 to 9.2 | 8.7 to 9.0 | |

The real run above fell to 27.8 s (one run, on a shared machine, with "rarest first for every run" from the table below). Timed alternately on an idle VM, with all of the day's other changes, the gain was less:
43.3 to 46.4 s before, and 31.8 to 35.7 after. We did not run that first variant there, so it may be the better one for `large`.

**What it costs elsewhere.** `TestScaleBacklog` at 120 nodes, one seed, has `freight`'s shape:

| | Its two cases, s | Fetches that timed out, for each node |
|---|---|---|
| before | 17.0, 23.9 | 0.5 to 0.7 |
| rarest first for every run | 17.7, 24.2 | 6 to 8 |
| … and among one neighbour's fetches too | 17.8, 24.3 | 5 to 7 |
| **rarest first only for a piece that has more after it** | 17.4, 23.9 | 0.6 to 0.7 |

The wrong guess stayed in, for another reason: a few dozen heavy changes were too few to count as a long gap, and would travel as history. A test covers that; we did not time it.

**What remains.** A run is passed on only once it is whole, so a few large ones spread by doubling, at two to four floors. Passing on its chunks as they come would cure that, but a node would be offering what it does not hold yet.
