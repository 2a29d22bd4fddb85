# Carrying runs before the swap

2027-01-10

**Status:** in use. It has not been run on 600 nodes. The bytes of runs were **not** cut, and the target of 16 s for nine nodes in ten is not shown.

**Summary:** a returning depot now fetches runs and passes them on while it rebuilds its epoch, and applies them once it has swapped. Of two runs for one gap, nodes now take the commoner. In the simulator the last node of `freight` took 16.8 s, where it took 19.9.

## The problem

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) the uplinks of those that stayed were 95% used from 8 to 18 s, and the returners' 65% over the return. Those stood idle from the end of their download to their swap.

## What changed

- **Carrying.** In a storm a returner warns its neighbours ten seconds before its swap, and not two. It fetches the runs that they offer, and offers them on. That includes its own backlog, as its taker packed it, so it need not pack a rival when it is asked.
- **Only runs that name their keys by the new epoch.** No node can read those on another. So the rule that nothing is applied before the swap needs no new check, and there is no new frame. A neighbour on protocol 11 is offered none.
- **A carrier counts as lacking runs,** when an uplink is shared out.
- **The commonest of rivals.** The scheduler asks for what is rarest. When two nodes had packed one gap, the later run was always the rarer, so it was preferred, and both lived on with few sources each. Nodes that had taken different ones then had holes between their tails, which needed more scans.

## In the simulator

These are 51 whole replicas of the real size on a tenth of the links, with 7 s charged for the rebuild. The floor is 9.9 s. Each row is one run, and adds to the row above.

    TIDELINE_SCALE='-depots 51 -shrink 1 -link-shrink 10 -moment 0.5' go test ./lab/sim -run AThird -v    # and: -slow 1 -thin 1 -killed 5 -seed 2

| Seconds after the heal | Swapped: median, last | Has everything: median, last | Uplinks in use from 6 to 9 s | A returner's, throughout |
|---|--:|--:|--:|--:|
| Before | 9.9, 10.8 | 17.8, 19.9 | 56 to 63% | 47% |
| Carrying | 10.3, **13.2** | 17.1, 18.9 | 78 to 81% | 62% |
| A carrier counts as lacking | 10.2, 11.3 | 17.0, **19.2** | 81 to 82% | 62% |
| The commonest of rivals | 10.1, 10.9 | **16.6, 16.8** | 82% | 68% |
| With one slow, one thin and five killed: before | 9.8, 23.1 | 19.1, 32.2 | 61 to 62% | 32% |
| … with all of the changes | 10.0, 23.2 | 17.8, 28.2 | 73 to 77% | 42% |

The last row also has the carrying of a depot's own backlog, which we did not time by itself, and other work of the same day. We found the rivals by listing the last runs to arrive: some had been begun at 11 s, from one source, and ended at 19.

On 18 real nodes, returners carried 130 to 430 kB each, and the audits were clean with and without kills. That machine was saturated, so its times say nothing.
[On 30 real nodes](950-old-against-new-on-one-machine.md#freight) the return was no more than level with `507aa630`, and returners showed their epoch about 2 s later.

## What stands in the way

The uplinks are now full from the third second to the last, so only fewer bytes will help. This is one backlog of three hours in that swarm, of 13,200 rows and 61.5 kB. Its snapshot has no phrases.

| | kB |
|---|--:|
| new documents and deletes | 24.2 |
| values, at the entropy of their symbols | 15.4 |
| change numbers, likewise | 13.9 |
| places and forms, likewise | 5.3 |
| the head, with the codes | 1.7 |
| lost to Huffman's whole bits | 1.0 |

A better coder could gain 4% at the most. Coarser change numbers would break a promise. To sift before the hand-in gains [6%](661-a-light-backlog-leaves-early.md), but makes every node wait for the slowest fetch again.
By this gain of 7%, the median of 600 would be about 19 s.
