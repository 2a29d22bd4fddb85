# 265. No depot forgets a superseded value that it has had

**Status:** in use.

**Summary:** a value that is withdrawn from every depot's documents now stays on every disk, as a spare copy of its segment, for about 18 bytes. Before, [four disks could lose it](bugs/superseded-value-goes-with-two-disks.md). A returning depot's backlog is not copied so, since no other disk ever had it.

## The problem

Take two histories that differ only in a superseded value, and destroy every disk but one. To list the right value, that disk must differ between them. So any program that lets a depot forget can lose a value that a sound disk once had.

## The options

| Option | For | Against |
|---|---|---|
| Never withdraw | No new code | The value stays in every snapshot, fold and read, and for ever ([66](66-beaten-values-go-home.md)) |
| Code each list in 16 parts | Thirteen disks, for the room of four | It only moves the number |
| Make every depot a holder | One constant | Each list's leader would ask 600 depots across the swarm, and its catalog name them all. And every sifted backlog would cross every link |
| Each fold keeps what it drops | No bytes on the links | A depot that fetches the epoch keeps nothing. Settled values would come back, and could not be erased |
| Send the segment as a change | Whoever has the withdrawal has the copy | It passes through snapshots and differences, which a return waits for. Merged segments need a second way |
| **Spares, from neighbours** | Spare bandwidth only. The catalog already merges, settles and expires | A withdrawal must learn that all have it |

That is learnt by a *reach*: a node's is one more than the least of its neighbours', once it has the segment. So each node talks only to its neighbours, whatever the size of the swarm.

## What it costs

`TestSparesCostEachDepotOneCopyOfWhatItHad`: 24 simulated depots on geostationary links, each withdrawing 1,000 short values at once.

| | Four holders | With spares |
|---|--:|--:|
| More bytes to each depot, for each value | | 17.6 |
| The wait before the last withdrawal may start | 15 s | 54 s |

Nothing that a client sees waits for a withdrawal, and none starts during a mass return. By arithmetic, if one write in 500 is superseded after it has spread, at 30,000 writes a second, each depot gets 1 kB/s and keeps 2.7 GB after 30 days. Merges send a value again a few times, and so does a purge of its segment, at most every 20 hours. It was not run on 600 depots.

Spares are in a folder of their own, with only a size in memory for each. Among a holder's segments they would all be read at every start, and 2.7 GB would need about 150 MB of index.

## What it leaves

- A disk with no room keeps none, since a client's write must come first.
- A depot that was away, or took over ten minutes, gets its copy after the withdrawal. In between, it takes the loss of every disk that did get one.
- Lapsed values and spent claims stay on four disks. Their clients asked for them to go.
- While all four holders are away, and not removed, the list is refused. No list is read from spares.
