# A homecoming stalls if its epoch comes to need the returning depots' votes

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a homecoming during which so many of the depots that stayed are cut off that the rest are no majority. The returning depots stay stale, and get no live writes, for 10 s or much longer. Nothing is lost.

**Found by:** the check from outside at `bbc9aaac`: `outage`, seed 4348109, for 45 s, with `--homecoming-rows 1` in a build with small shards. It broke P22 214 times.

## How it showed

Of five depots, d2 and d4 returned from epochs 8 and 6 to a swarm in epoch 9. The check kept asking for epochs. The times are seconds into the run.

| Time | What the logs and the record say |
|--:|---|
| 37.2 | d0 calls a homecoming |
| 39.5 | d1, which had stayed, is cut off. The other four are in touch from here on |
| 43.2 | Those four all hold the candidate for epoch 10 |
| 46 to 51 | The stayers take writes that d2 and d4 still lack 10 s later |
| 49.2 | d3 proposes, with a higher ballot |
| 54.8 | d2 and d4 swap to epoch 9 |
| 57.2 | d1 is back, restarted |
| 86.2 | The same candidate commits, in d3's ballot |

The swarm converged 41 s after the last heal, and all replicas agreed.

## The cause

It has not been traced in the code. The logs suggest two waits: about 12 s before the returners swap to the parent epoch, where they can vote, and about 30 s more before the rival ballot takes up the candidate.

## The test

`lab/bugs/testdata/homecoming-stalls-when-a-stayer-is-cut-off` plays one simulated return twice, with shards of the real size, and is expected to fail.
The epoch commits 1.7 s after its shards are joined, or 14.5 s after if a stayer is cut off then. It has no rival ballot, so it shows only the first wait.
