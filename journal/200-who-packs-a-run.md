# Who packs a run in a storm

**Status:** in use. The aim was no scan at all, and each node still makes one.

**Summary:** a node that stayed used to scan its whole overlay whenever a returning neighbour asked for runs. Now a returning node in a crowd asks only the writers themselves,
and the crowd passes those bytes round. Each writer scans once, and packs an eighth of the other writers' runs from the same scan.

## The problem

On 600 nodes, one that stayed spent 4.3 s of processor on scans in a return ([entry 116](116-where-the-bytes-go-on-600-nodes.md)). A scan costs 0.5 to 0.7 s, for one writer or for several.
Neighbours swap at different moments, and each asked for the runs that it had not yet been offered.

## How we measured

`TestScaleStorm` plays the network's side of the main job on simulated `leo` links, with the real mesh, relay and scheduler. Snapshots and stores are stand-ins. A difference is 24 MB,
the backlogs 11 MB, and the changes since the epoch 12 MB. A scan takes 0.6 s, and each node is up to twice as slow. It has no headers, no slow start and no clients.

    TIDELINE_RELAY_NODES=120 go test ./internal/protocol/relay -run ScaleStorm/leo -v

## The options

These are 120 nodes, after the first fix of [entry 201](201-where-a-storms-seconds-go.md). Each time is one seed's.

| | Seconds | Scans, each node | Runs packed, each node |
|---|---|--:|--:|
| Ask the cheapest neighbour, as before | 20.4, 20.2 | 1.7 | 9.4 |
| Ask only the writers | 22.7, 22.8 | 1.9 | 2.7 |
| That, and every node serves returning neighbours 4 times as fast; 16 times | 23.5; 23.4, 26.8 | 1.2 | 1.3 |
| Ask only the writers, who add a sixteenth of the others | 21.1 | 1.4 | 4.2 |
| The same, with an eighth | 21.1, 20.9 | 1.2 | 5.3 |
| **That, and no asking of others while the links have plenty to do** | 21.4, 20.4, 21.0 | 1.04 | 5.3 |

**The chosen design is about half a second slower here than the old one.** We took it for the processor, which this model gives away. It also understates the old design's scans, as its nodes all swap within two seconds, where real ones took fifteen.
On 600 simulated nodes it took 22.2 s, with 1.17 scans and 26 runs for each node.

**If only the writers pack, it is slower.** We had not foreseen that. Nodes that stayed have no use for those runs, so only returning nodes hold them, and their uplinks must carry every copy.
One with three fellows for neighbours finished two seconds after the rest.

The third row is [a patch](patches/favour-returners.patch) to `f89eb7cd`, in which `FAV` sets the factor. [Entry 247](247-no-idle-links.md) weighs neighbours by what they lack instead.

Two designs were not built.

- Passing a request up the writer's tree has nodes that stayed download runs which they do not need. We reckon a tenth more bytes.
- A writer could make its run from its own log, with no scan. But then it could not add the others' runs, and would have to apply sifts and cope with holes in that log, as the overlay already does.

## Limits

A node is in a crowd if sixteen writers have long gaps, and a neighbour lacks them too. A depot that returns alone, or behind hubs, asks at once as before.
In a crowd, an absent writer's run is asked for once offers have paused, and half of those on offer have come. That is at most ten seconds after the pause.
