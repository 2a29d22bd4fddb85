# Where the time goes on a long path

**Status:** the shorter manifest is in use. The target for `geo` is still missed. [Entry 102](102-a-long-path-again.md) goes on from here, and corrects the last paragraph.

**Summary:** every return fetched 80 kB that the depot already had: the list of phrases that compress long values. Leaving them out cut a short return on a geostationary link from 12.7 s to 9.4 s.
What remains is round trips, most of them TCP's own. With many depots it is bytes, and there we measured 57 to 64 s against a target of 45.

## The phrases

In [the comparison](95-a-fair-comparison.md), a depot that had missed changes to 765 documents received 119 kB. Yjs needed 28 kB, and cr-sqlite 15 kB.
A snapshot's *manifest* lists its key ranges, and also its [phrases](72-phrases-on-disk.md). That list seldom grows, but the manifest was sent whole each time.
Our test of round trips had not shown it, because its proxy has no slow start.

| Option | |
|---|---|
| Send the manifest as a difference from the fetcher's | The source may no longer have that manifest. Not built |
| Put only a hash of the phrases in the manifest | It changes the snapshot's format, and adds a round trip whenever the list has grown. Not built |
| **The fetcher says how many phrases it has,** and the source leaves those out | Chosen, in `0364104`. A later list always starts with an earlier one, so the source needs nothing old. The epoch's hash is checked as before |

| A short return on `geo`, one run each | Received | Seconds |
|---|--:|--:|
| before | 119 kB | 12.7 |
| after | 30 kB | 9.4 |

## What is left, with one source

A long return on `geo` moves 620 kB, which the link could carry in under 2 s. It took 19.5 to 25.4 s in three runs. This is a fourth run, at `28568c4`, by the returning node's log. A round trip is 1.28 s.

| Step | Seconds | Round trips |
|---|--:|--:|
| TCP, TLS and the greetings | 3.9 | 3 |
| The snapshot's difference, 464 kB | 11.4 | 9 |
| After the swap, the changes that no epoch holds: 110 kB one way, and 25 kB the other | 6.3 | 5 |

We guessed that our own window made the fetch slow, since it starts at 16 kB. So we started it at 512 kB. The fetch took 10.5 s and not 11.4, in one run each, and its bytes still came in amounts that doubled with each round trip.
So the limit seems to be TCP's slow start, and we left the window as it was.

The last step could overlap the fetch. It waits on purpose: a depot that sends its backlog before it has swapped sends every depot the values that have already been beaten.
Yjs has no such step. It sends everything at once and both ways, and slow start needs only two or three more round trips for five times the bytes.

## What is left, with many depots

The main job was played once on `geo`, at `1c03399`. It had 24 nodes on one machine, each on its own core, with 30% of the data and of the links' speed, and 888 writes a second. Eight nodes returned.

    tideline-lab bench rejoin --depots 24 --scale 0.3 --link geo --seed 504

All had converged after **64.1 s,** for a floor of 24.8 s, and every answer was right. The returning nodes swapped after 36 to 39 s. At full size on 30 VMs it later took [57.1 s](236-the-results-of-earlier-builds.md#thirty-nodes). The target is 45 s at 600 nodes, which has not been run.

Here round trips are not the limit. The depots that stayed sent 5.8 MB each, which kept their uplinks 80% full throughout. A returning depot received 8.1 MB, of which the net change was 4.8 MB. We did not divide up the rest,
which includes live sync, headers and resends. So reaching 45 s needs about a third fewer bytes.
