# A homecoming stalls if its epoch comes to need the returning depots' votes

**Status:** fixed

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

A returner does not swap to the parent while a call is alive, and can vote only there. The call died only 10 s after the leader had seen the vote stall.

The second wait fits two more mistakes. After its swap, a returner could delete the candidate before it had heard of the vote. It then waited 30 s for runs to bring it the cut, and kept rescuers off, though it was refusing all runs.

## The fix

A returner that holds the candidate swaps to the parent, and so votes, once half of the voters are known to be behind or silent, or the leader has missed a pulse.
The missed pulse alone was tried first, and took 10.05 s. With both, the story commits in 6.2 s, where it had come to take 17.

While it holds its backlog back, a returner also keeps the candidate on its disk, and does not wait for runs to bring it a cut. Those two rest on reading the code: no story shows the second wait.

The cost: if the leader's pulses are late, a returner swaps for nothing, and its neighbours are stale until the commit.

## The test

`TestReturnersVoteOnceTheirHomecomingHasLostAStayer`, in `lab/sim`.
