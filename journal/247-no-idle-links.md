# No idle links in a storm

2027-01-08

**Status:** in use.

**Summary:** on 600 nodes, the last few took eight seconds longer than the median, because they had few neighbours. Uplinks are now shared by how much each neighbour lacks.
Runs are also packed and offered while their receiver ends its fetch.

## The stragglers

In [that run](184-six-hundred-nodes-again.md), the four slowest nodes received 0.7 MB a second from 17 s to 28, where the median got 1.8. They sent almost nothing, and then took in 6 to 8 MB a second once the others were done.
We infer that they had few links, and no fellow among them. A node that stayed gave each of its dozen neighbours the same, though one lacked twice as much as the rest.
A node that trails has nothing that its neighbours want, so its own uplink is idle too.

`TestScaleStorm` had hidden that, since all its nodes dial at one moment and get fifteen neighbours. Now a tenth of its returning nodes can reach only a third of the swarm, and its sizes are those [that we counted](245-every-byte-of-a-return.md).

| 150 simulated nodes, the last one's seconds | Four seeds |
|---|---|
| with no such nodes, before | 20.6, 20.5, 20.3, 20.3 |
| with them, before | 23.3, 23.4, 22.5, 22.5 |
| **shares by the cube of the runs that each lacks,** down to a sixteenth | 20.5, 20.4, 21.0, 20.1 |
| **and runs packed ahead of the swap** | 20.4, 20.0, 20.2, 20.4 |

A node works that out from its neighbours' clocks, so no message is new. It replaces [the rule](201-where-a-storms-seconds-go.md) by which returning nodes served their fellows first, and it also acts after an even split.
A fixed weight for returning nodes had [made things worse](200-who-packs-a-run.md), because the others then trailed. We tried no other power.

## The swap

The uplinks stood idle for over a second at the swap, while clocks were traded and stores were scanned. Now a node warns its neighbours about two seconds and eight round trips before it expects to swap.
They pack and offer, and it asks for the first blocks as it swaps. It also begins its own run without being asked. Only names cross between the epochs.

That gains a quarter of a second in a storm, less than we had hoped, and two round trips between [two nodes](248-two-nodes-again.md).
Packing as soon as the link came up would have needed no message, but each second earlier leaves 20,000 more changes to be streamed.

On 600 real nodes, the last then took 2.8 s longer than the median. In that run the slowest tenth of the fetches stood idle for two or three seconds before their last pieces.

We also found that a node packed only the first megabyte of rows of the [eighth of the writers](200-who-packs-a-run.md) that it scanned for, since nobody was waiting for the rest. At full size that is about four runs of fifty.
The simulator's rows are no larger than its runs, so it had packed most of them.
