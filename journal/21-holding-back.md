# Holding back changes that outrun what they were built on

**Status:** reversed by [entry 65](65-the-merge.md), which removed the gate. It had been patched in entries [26](26-orphans.md), [31](31-corners.md) and [35](35-giving-up-on-evidence.md) first. Commit `d43f095` has it.

**Summary:** changes from different writers travel by different routes, so an edit could show before the creation of its document. We added a *gate* that held a writer's changes back until their causes had come.
A cause may never come, so the gate needed a time limit and a memory limit, and giving up at either could give a wrong answer.

2027-01-04

**The problem.** Each writer's stream takes its own route, and merging needs no order between writers, so at first there was none. End states were always
right, and the merge model passed. But the black-box check, written without reading the code, broke written promises in 11 of its first 48 runs:

- a batch showed on one document and not on another, whose birth had not arrived;
- a client's own value vanished for half a second. A later write had removed it and put its own value in a rival creation, which had not arrived;
- a restarted node's new writes showed before its old ones, so a key with one writer listed conflicts and quarantine entries.

We had seen the first two on paper and guessed that they were too rare to matter. Partitions and restarts make them common.

**Options.** These were weighed, not all built.

| | |
|---|---|
| Document the limits | Promise 4 would have an exception that no client can detect |
| Show an edit before its birth | A half-made document is a wrong answer too |
| Full causal delivery: wait for everything that a span names | Where depots share keys, every run names every other. A backlog could only be applied whole, in memory |
| Hold back in the relay | A run could not be passed on until its needs came, and two that need each other would deadlock |
| **Wait only for births, ends, claims and the node's earlier runs; wait between the relay and the store** | Chosen |

The relay goes on receiving and forwarding, and only showing waits. On `freight` almost nothing waits, since nearly every document was born inside the cut.
Spans that need each other pass in one step.

**What it costs.** One more pass over each incoming row. A plain write may still list a replaced value as a conflict for a moment. And the wait is bounded at 30 s
and 128 MiB, because what is needed may have been destroyed with its only holders; after that the old behaviour returns until the missing change comes.

**Later.** A depot cut off at just the wrong moment gave up after 30 s, and then showed the torn state for its whole outage. The wait now counts only time spent with a
neighbour. We first counted only time spent in a majority; two fault tests showed that a newcomer to a cut-off group could then never finish joining. So a group on either side
of a long split can still tire of waiting.

The wait was then cut to 20 s, as a slow rejoin followed by all 30 overran the minute promised for convergence ([entry 13](13-bugs-found-by-simulation.md)).
