# Twelve replicas, and the comparison once more

2027-01-10

**Status:** a record. **Tideline wins three rows of six, and is twice the best other system in one.**

**Summary:** when four of twelve replicas return, Tideline is 1.9 times as fast as Yjs on `leo`, and takes 1.4 times as long on `geo`. The short return on `leo`, which was a lucky tie, is now a loss.

## Four of twelve

Each replica owns 5,000 documents, and makes 10,800 writes. Each returner is cut off alone. Every replica has a satellite link and a core, on a quiet machine of 32. Tideline runs with its defaults and the link's speeds.

Yjs and cr-sqlite have a connection between every pair, on which each sends only its own changes. So a returner has eleven slow starts side by side, and nothing is relayed. That is the best that we could think of for twelve, and would not do for 600. PouchDB and NATS were not set up for more than two.

| Seeds 1 to 3 | Tideline at `9b7a0f44` | Later that day | Yjs | cr-sqlite |
|---|---|---|---|---|
| `leo`, s | 1.57, 1.52, 1.69 | 1.51, 1.54, 1.68 | 2.95, 2.76, 3.08 | 9.3, 8.8, 8.1 |
| `geo`, s | 12.0, 13.5, 15.0 | 14.9, 13.5, **failed** | 8.2, 11.4, 9.7 | 10.0, 10.7, 9.2 |
| Most received by a returner on `geo`, MB | 0.40 | 0.42 | 0.90 | 0.47 |
| Its processor time, s | 2.0 | 1.6 | 4.1 | 7.8 |
| Its memory, MB | 57 | 56 | 457 | 324 |
| Its client's longest wait, ms | 102 | 89 | 1,100 | 3,800 |

The last four rows are medians, and the manual has the first column. No audit found a lost increment, a wrong value or unequal replicas. Among replicas that were in touch this audit cannot tell a replaced value from a lost one, so it says nothing here of losers being listed.

**The run that failed** never reached its heal: a compaction answered `no_quorum`. The harness had just restarted all twelve voters, to tell them their speeds, and then cut four off. By our reading they had not yet been counted again, so [the stall was right](../docs/promises.md#voters). The logs were not kept. The harness now compacts between the two, and has not been played so.

**Round trips do not excuse the loss on `geo`.** Tideline took 10.7 of them, and the others under 8. All had a tenth of their bytes after 3 to 3.6. By our reading, a return of this size fetches a difference, swaps, and only then has the other returners' changes relayed to it, where the others get everything at once. We did not time those steps.

## Two replicas

These shared four cores of a machine whose load was 80 to 230. Each return had priority over the other runs, but not over the rest of the machine. So the slower figures are partly the machine's, and the outages' own times mean nothing. The lines are in `lab/peers/results/again.jsonl`.

| Seconds | Tideline | PouchDB | before | NATS | before |
|---|---|---|--:|---|--:|
| long, `leo` | 2.4, 2.2, 2.2 | 67, 71, 81 | 62 | not played | 68 |
| long, `geo` | 14.4, 17.0, 16.3 | 361, 536, and one unfinished | 356 | 82, 121, 120 | 145 |
| short, `leo` | 0.69, 0.56, 0.86 | 2.7, 3.0, 2.2 | 2.6 | 1.7, 42, 41 | 16 |
| short, `geo` | 5.5, 5.9, 5.5 | 25, 22, 24 | 22 | 50, 49, 55 | 55 |

**cr-sqlite's long rows, and NATS's on `leo`, were not played again,** for want of cores. Yjs's rows and cr-sqlite's short ones are those of [journal 873](873-the-comparison-again.md), which also shows what round trips rule out: a win in the short row on `geo`, and half of Yjs's time in the long one.

On `leo` the short return took 0.45 to 0.51 s from its first packet, which came 0.11 to 0.40 s after the heal. So it is the dial that loses that row.
