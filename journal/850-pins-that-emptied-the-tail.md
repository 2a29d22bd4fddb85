# Pins that emptied the tail

2027-01-10

**Status:** pins have [given way to keeping whatever a neighbour lacks](1000-a-swarm-that-lags-everywhere.md), still in room of its own. The cause is reproduced in the simulator, and matches [the run on 600 nodes](790-shared-keys-and-claims-on-600-nodes.md). It is not proved for that run.

**Summary:** after a return, the relay's tail threw away the newest changes of every writer that was not pinned. Nodes that had never lagged then needed runs, each run cost a scan and pinned again, and a cut within one could not be folded. Pinned pages now have room of their own.

## The problem

In `scatter`'s last compaction, 258 of 600 nodes could not fold, since the "cut falls among joined changes". Scanning for neighbours' runs took 12 to 17% of a core, minutes after the return.
We had supposed that those nodes had lagged. But one write in a hundred was late, which is what six slow nodes make. That does not explain 258.

A node that passes on a run *pins* its writer's tail for 30 s, since the receiver will ask for what follows. The tail holds about 15 s of `scatter`, so once half of the writers were pinned, their pages alone filled it.
It then went on dropping the oldest page that was not pinned, which was any such page, however new. A subscriber that was 200 ms behind found its next change gone.
It asked for a run. That took a scan, left a hole in its own tail for its subscribers, and pinned one more writer at every node that it passed.

`TestRunsForANodeThatLagsCostTheOthersNoLiveChanges` has twelve nodes, of which four take nothing for 45 s.

| | Runs taken by the eight that never lagged | Scans in all |
|---|--:|--:|
| Four links each: before; now | 301; 1 | 136; 24 |
| Six links each, as in the test: before; now | 79; 0 | not recorded; 31 |

The one run that is left is of a node that stalled for 7 s, far down a tree that ran through the four. Such a tree mends at about 1.4 s a hop, and that swarm's tail held 6 s.

## The options

| Option | For and against |
|---|---|
| **Move pinned pages aside as they reach the end** | Chosen. The others keep their 15 s whatever is pinned, and the bound on memory is the same |
| Put a short run into the tail, so that it leaves no hole | It would be streamed to nodes that could have had the single changes, and those could not fold either |
| Rest after each scan | It bounds the share, but a neighbour that has waited 5 s asks another, which scans too |
| A tail on disk | It would serve a gap of minutes without a scan. But a streamed change costs its receiver twenty times what a row of a run does |

When the pinned room is full, all of one writer's pinned pages go together. A neighbour that lacks the first needs a run in any case.

A scan itself is as dear as it was: 0.75 s for two minutes of `scatter`, and 0.2 s more for fifty writers. A quarter of that is decompression, and a third is passing over entries.

## Other ways in which a cut can be inexact

A node can part only the changes that are still in a memtable: the last 14 to 28 s of `scatter`, and 28 more once it has heard of a ballot. So a proposer that lags by more on any one writer names a cut that many cannot fold.
We did not guard against that. The error now names the writer, and says whether a run or a table was in the way, so the next large run will tell the two apart.

## A first try that showed nothing

With three lagging nodes among thirty, which did not write, no other node took a run. We take it that too few writers were pinned at any one node. The fault needs a return.

## A straggler's runs

A redrawn history in a star, on `geo`, did not converge in a minute. The simulator's runs have two or three changes each. A straggler is streamed no gap of over 32 KiB, but both ends counted on the tail to take over after each run.
So each cost two round trips. They are now packed ahead and fetched one behind the other, as a long backlog's are. Real runs have up to 32 MB, so a depot would seldom have met this.
Replayed with that change from its heal on, the history had six of its seven depots level within the minute, where no two had been. The seventh had an empty disk, and took 380 kB in blocks of 100 bytes. **So that history still failed.**
