# Staying with a source through a storm

**Status:** the first change below is in use. The second was tried, and is not.

**Summary:** while depots returned, nodes kept moving writers from one neighbour to another, and live sync doubled in size. A node now ignores a passing queue when it weighs a source that works. That halved the moves.
Leaving more room on the uplink removed most of what remained, but made the return slower, and was not kept.

## The problem

A node gets each writer's live changes from one neighbour, its *source*. Moving to another is dear. The changes that were on their way come twice, and the new link has to spell out each of the writer's busy keys once more.
With `freight`'s edits and random keys, we measured 10.5 bytes a change in a link's first 15 s, and 7.5 after a minute and a half. The difference adds up to about 5 kB for each move.

A source's cost included how full its link was at that moment. It also included a penalty of 10 s if the neighbour had lately been slow with *any* writer. In a storm both happen all the time, and each time all of that link's writers left together.

## What we tried

1. **Only lasting costs count** against a working source: how far it is from the writer, and how busy it says that it is. A source that falls behind is still left, writer by writer.
2. **Count the headers of small frames** against the uplink, so that bulk data leaves more room. We tried 80 and 130 bytes a frame.
3. **Keep a new source for 30 s.**

Each row is one run of 60 depots of the real size, as in [entry 116](116-where-the-bytes-go-on-600-nodes.md#how-we-measured). The counts are for a depot that stayed, in the 30 s after the heal. None of the trials was committed.

| | Converged, s: median, last | Moves by choice | Moves after a stall | Changes that came twice | Lag p99 in the return, s | Live kB in the next 12 s |
|---|---|--:|--:|--:|--:|--:|
| before | 28.5, 31.1 | 103 | 38 | 15,000 | 5.9 | 880 |
| **1** | 28.0, 31.1 | 53 | 42 | 11,800 | 5.5 | 740 |
| 1 and 2, at 80 bytes | 30.9, 34.7 | 45 | 3 | 1,400 | 1.5 | 700 |
| 1 and 2, at 130 bytes | 31.9, 37.6 | 42 | 1 | 1,200 | 1.4 | 680 |
| 1, 2 at 130 bytes, and 3 | 34.0, 38.2 | 25 | 2 | 500 | 1.6 | 690 |

## The choice

The first change saves bytes and costs nothing, though it gained no time here. The third is one more timer, and gained nothing.

We had expected the first change to cure the lag, and it did not. The stalls came from an uplink that was overfull, and the second change cured that. But these links are a tenth of the real speed, and headers do not shrink with them.
At full speed we estimate the same headers at 2% of the uplink, and the 15% that bulk data leaves has room for them. The change also slowed two of the relay's tests past their bounds.
So it is not in use. **On an uplink of about 1.5 Mbit/s, give `--uplink` a tenth less than the truth** if lag in a storm matters more than the return's time.
