# Naming a run's keys by their places

**Status:** in use since `ab30976`. On format 9 the receiver looks up few of the keys: see [entry 195](195-runs-read-in-place.md).

**Summary:** keys with a random part, such as UUIDs, were half of a returning depot's backlog. Every receiver already has those keys in its snapshot. So a backlog now names each key by its position there, in about one byte.
Sixty depots of the real size converged in 31 s, where they had taken 54. On 600 nodes the median node gained 10 s, and the last nothing.

## The problem

A backlog travels as a *run*: the net effect of one writer's changes, in key order. A run guesses each key from the one before, which works for `lot-000123` and not for `lot-000123-9f3a1c0e77b2d4a1`.
With such keys, [63 kB of a run of 129](116-where-the-bytes-go-on-600-nodes.md#every-byte) were their endings. Every node receives every run, and the uplinks were full for half a minute.

## The options

Only the last was built. The figures for the others are estimates.

| | |
|---|---|
| Spell each key once for all the runs on a link | Most keys are in only one or two runs, so it saves under half. And runs could no longer be passed on as they are |
| Send the shortest prefix that is unique in the snapshot | It is as short as a position only if keys differ early. A later epoch can make it ambiguous, so it is tied to an epoch all the same |
| **Send the key's place,** which is how many of the snapshot's keys come before it | Chosen. The gaps between places take 2 to 10 bits, whatever the keys look like |

## How it works

The node that packs a run first measures what its keys would cost. If that is over four bytes each, it looks them up, and the run is *abridged*. Keys that are not in the snapshot are spelt out as before.
Keys that follow a pattern cost less than that, so nobody pays to look them up. The four bytes have not been tuned.

The receiver turns the places back into keys, and checks them against a hash that the packer made. It logs the run with its keys spelt out, so a restart needs no old snapshot. [The format](../docs/formats/runs.md#the-list-of-keys) has the bytes.

**Looking keys up.** Reading a block of the snapshot takes 4 µs, and a returning node looks up two million keys, scattered over all the blocks. By that arithmetic it would take over 5 s.
So a node keeps the keys of each block that it has read. All 3 million take 0.4 s to read and about 60 MB to keep. That memory is bounded at three times the block cache, and is freed when the node's last run is dropped.

**An abridged run cannot cross a swap,** because the next epoch has other places. Every node drops it then. If its changes are still needed, they are packed again with their keys spelt out.
Without that rule, a run that takes longer than an epoch to travel would never arrive; `TestARunArrivesThoughEpochsComeFasterThanItTravels` plays this.

**A node whose own snapshot is damaged** cannot read such a run. It blames nobody, goes on passing the run to its neighbours, and applies it after the repair. Its other runs wait behind that one, and it stays stale meanwhile.

## Measured

One run each, on three eight-core VMs with injected delay and loss: `tideline-lab bench rejoin --seed 11 --scale 0.1 --depots 60`. The second build also has an hour of other changes, among them [a lighter poll](116-where-the-bytes-go-on-600-nodes.md#the-processor).

| | Before (`2135002`) | After |
|---|--:|--:|
| converged: first, median, last, s | 42.5, 46.1, 53.9 | 26.2, 28.5, 31.1 |
| runs received by a depot that stayed, kB | 2,580 | 1,310 |
| runs received by one that returned, kB | 4,150 | 2,090 |

[The results page](236-the-results-of-earlier-builds.md#six-hundred-nodes) has the run on 600 nodes.

**There it did not shorten the return.** The uplinks were free after 28 s and not 45, and the median node gained 10 s. But the last took 108 s, against 105, because returning nodes are bound by their processors.
Looking keys up adds to that: one of them spent 2.5 s on it in 20 s, where we had expected under 1 s in all. So we had measured the right cause of the bytes, and been too hopeful about the processor.
Sixty depots could not show this, as they have a tenth of the work for each node.
