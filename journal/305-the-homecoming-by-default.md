# The homecoming by default

**Status:** on by default.

**Summary:** the homecoming had never been timed against runs at a size where it is called ([journal 250](250-the-homecoming-on-600-nodes.md)). Among 60 depots, close to its threshold, it took 59 s where runs took 88.

## The pairs

Sixty depots of the real size on one machine of 32 cores, with writes running, at `d5d27650`. Twenty were away for an hour. The runs alternated, and all were saturated.

    tideline-lab bench rejoin --workload scatter --scale 0.1 --depots 60 --condense --age 1 --hours 1 --moment 0.15 --margin 5s --seed 3051

| | Runs | Homecoming |
|---|--:|--:|
| seconds to converge, for a floor of 19.2 | about 88, 93.4, 86.6 | 58.6, 59.0, 62.6 |
| runs and differences sent by a depot that stayed, MB | 9.6, 9.3 | 4.6, 4.5, 4.8 |
| write, p99.9 ms | 792, 2,564 | 199, 199, 446 |
| read, p99.9 ms | 132, 177 | 69, 45, 245 |
| peak memory, MiB | 732, 736 | 671, 728, 691 |

Our own time limit ended the first run after it had converged, so it has no report. The other five audits were clean.
