# One change withdraws a backlog's beaten values

**Status:** in use. It builds the third option of [entry 66](66-beaten-values-go-home.md).

**Summary:** a returning depot used to write a Removal for each of its beaten values, so its backlog kept as many rows as before. It now writes one *sift*, which names a range of its changes and the values that stay.
The others leave no row at all. A small swarm still sends a short backlog of short values as it is, and withdraws the beaten ones later at a set pace.

## The problem

Every node pays for every row of every backlog: about 3 bytes on its link, and 1.25 µs of a fast core. On `scatter`, most of a returning depot's values have been beaten.
A Removal saved the value's own bytes and nothing else, and cost its writer 50 µs.

## The options

| Option | Verdict |
|---|---|
| Rewrite the depot's own history, since nobody else has seen it | No new kind of change. But a disk that is restored from before the rewrite holds other contents under the same change numbers, and the own-writes log would have to be rewritten in the same step |
| Leave a value and its Removal out of a run together | Right only if no node ever stops between the two, which a restart can break. It also still writes the Removals |
| Write the survivors again, and withdraw the whole range | A survivor would get a new change number, and escape a removal that had seen it |
| List the withdrawn values | An older value of the same field, which the withdrawn one overwrote, would come back on a node that has the changes one by one |
| **List the values that stay** | Chosen. It costs about a byte for each, and gives the same whether it is applied before a join or after |

The overlay obeys a sift, and the merge rules never meet one. A node that gets the sift in the same run as its changes has nothing to do. One that held some of them already, such as the writer, filters what it reads.

**The hard case** is an epoch that took part of the backlog without its sift. The snapshot may then hold a withdrawn value in any document. Until a fold has taken the sift too, reads add the missing Removals,
and a fold or a digest visits every document. That is slow, and needs a backlog that was shared before its depot had returned.

A value that hides or replaces another still needs a Removal. So do the values of a depot's earlier starts, and all of a backlog that would leave over 192 MiB, since it must travel as one run.

## How it is checked

`TestASiftMeansWhatRemovalsWould` gives each of three real stores a twin that gets Removals in place of each sift. They must answer alike at every step, and fold the same hashes.
The simulator's reference also spells sifts out as Removals, and two depots in three sift after every swap: 2,463 sifts in 434 histories.
The repro of nine depots that return with only beaten values cost a bystander 55, 74 and 278 kB in three runs, of 1,440 kB of values.

**Two faults got past those checks,** and were on the main branch for half an hour until longer runs of the simulator found them (`3deff1a`).
A claim that its writer had extended could lose a value that an epoch had made final, because the sift could no longer see that value to keep it. A sift now leaves such keys alone.
And a long value that had lost to an object was listed empty.

## What listing costs

A value is listed durably before it is withdrawn. `go test ./internal/daemon/superseded -bench Backlog`, one run each, in microseconds of processor time:

| | 170,000 values: to list one | to look a key up | 1,300,000 values: to list one | to look a key up |
|---|---|---|---|---|
| before | 11.1 | 41 | 31.9 | 126 |
| records in binary, not JSON | 7.3 | 27 | 15.1 | 102 |
| and a write buffer of 16 MiB, not 4 | 6.1 | 22 | 7.6 | 225 |
| **and no block cache,** which kept evicting the tables' indexes | 5.4 | 26 | 7.6 | 38 |
| and no compression (not kept) | 5.0 | 19 | 6.9 | 40 |

The first size is a real depot's. The second is that of a node which stands for twenty, as on 30 nodes.

## A wrong guess: sifting in a small swarm

We expected the sift to be cheap enough to drop the rule of [entry 78](78-a-returning-core.md), by which a small swarm does not withdraw short values before it sends them. It was not. These runs came before the cheaper listing, one each:

| `scatter`, 3 million documents, 1,000 writes a second at each node | Short values are sent | All are listed first |
|---|---|---|
| 6 nodes | 32.9 s | 74.9 s |
| 30 nodes | | 566 s; the node that we watched listed for over 200 |

So the rule stays, with two changes. It goes by the average length of the depot's values, which needs no scan, and its constant is 300 where it was 400.
And a backlog that would need several runs is sifted in any case. Those runs repeat one another's rows, and a sift joins them: [entry 115](115-where-scatter-goes.md) has the figures.
That last rule also applies to the 6 nodes above, where it probably still loses. We did not run them again.

The later withdrawals are now paced, to 10,000 documents a second in the whole swarm. Ten such nodes have over ten million Removals to write, and sent them while the others were still catching up.
