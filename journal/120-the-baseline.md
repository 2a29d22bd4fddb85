# The baseline: the first design under every workload and outage

**Status:** a record, made on 2027-01-05. It measures commit `d43f095`, the last of the first design.

**Summary:** we ran [the benchmark](../docs/bench.md) on the first design for each of six workloads under each of six outages. That is the baseline for the second design.
We also checked that the benchmark shows for itself the failures that led to the redesign. It could not show two of them until we added traffic for them. One part of one failure, a claim that vanishes with no entry, it has still not shown.

## Workloads by outages

Every cell is **one run, at a tenth of the scale:** six nodes with a core each, 300,000 documents, and `leo` links at a tenth of their speed. The swarm is a day old, and two depots are away for three hours (three, in a split).
Each run had an eight-core VM to itself. We used five such VMs, whose processors may differ by up to two times.

    tideline-lab bench rejoin --binary … --seed 7 --moment 0.5 --cpus 1,2,3,4,5,6 --patience 3m --margin 8s --workload … --outage …

The figures are seconds to converge. "2 of 6" means that only so many nodes had converged after 180 s. The flaps and kills go on for the first 30 s.

| | Floor | `alone` | `together` | `staggered` | `split` | `flap,kill` | `clocks` |
|---|---|---|---|---|---|---|---|
| `freight` | 8 to 9 | 25.9 | 34.7 | 28.3 | 21.3 | 53.4 | 30.9 |
| `hotfield` | 8 to 9 | 26.3 | 25.5 | 31.3 | 25.3 | 48.5 | 31.1 |
| `churn` | 7 to 8 | 37.3 | 42.3 | 43.5 | 77.5 | 71.9 | 41.3 |
| `large` | 73 to 82 | 2 of 6 | 2 of 6 | 3 of 6 | 156.3 | 2 of 6 | 3 of 6 |
| `scatter` | 27 to 29 | 152.3 | 5 of 6 | 142.3 | 0 of 6 | 5 of 6 | 4 of 6 |
| `contend` | | 33.7 | 27.7 | 29.9 | 36.9 | 54.3 | 35.7 |

Every run was audited, after the load had stopped. **Every `contend` run showed torn batches,** in 88,000 to 466,000 reads. No other rule was broken. These are the guards, as the range over each row:

| | Read, p99.9 ms | Write, p99.9 ms | Write to visible, p99 s | Peak MiB |
|---|---|---|---|---|
| `freight` | 13 to 74 | 30 to 79 | 0.6 to 2.4 | 513 to 637 |
| `hotfield` | 10 to 19 | 27 to 45 | 0.4 to 1.4 | 475 to 554 |
| `churn` | 21 to 32 | 41 to 132 | 0.6 to 1.2 | 683 to 990 |
| `large` | 5 to 17 | 9 to 19 | 0.6 to 1.4 | 621 to 725 |
| `scatter` | 9 to 48 | 23 to 155 | 0.6 to 1.2 | 1,144 to 1,214 |
| `contend` | 6 to 34 | 16 to 48 | 7.2 to 21.3 | 654 to 984 |

## The failures that led to the redesign

They were first seen with other programs, on 30 to 60 VMs. Here each row is one run on one machine. *Full size* is `--scale 1` on six nodes, with a history of two hours or none.

| First seen | Form | What the benchmark shows |
|---|---|---|
| Shared keys take 138 to 219 s for a floor of 28, and four documents in five end with conflicts | A tenth, as above | 142 s to over 180 s, for a floor of 28. 92 to 93% of documents end with conflicts, in the four runs that counted them |
| | Full size, `--hours 1 --outage stopped` | 74.4 s for a floor of 18.8, and writes waited 2.6 s |
| Large values take 2.8 floors, with a live lag of 44 s | A tenth, as above | Over 2.2 floors in five runs of six, but no lag |
| | Full size | 1.9 floors, and no lag |
| | Full size, `--outage replies` | 2.0 floors, and a lag of **28 s** |
| | A tenth on 21 nodes that share two cores, `--outage replies` | 2.3 floors, and a lag of **57 s** |
| Claims are lost and batches torn, with a lag of minutes | Full size, `--outage together,flap --faults-for 150s --link-scale 0.3` | Torn batches in 292,000 reads, 216 s to converge, and a lag of 33 s |
| | A hundredth, `--outage takeover` | **Four of six final claims undone,** by a stale delete or put |
| With many deletes and no quorum, nodes stop answering | 300,000 documents at the full rate: `--workload churn --rate 3000 --link-scale 1 --outage split --hours 2` | **2,395 requests had no answer in 30 s,** from three minutes after the cut. The second hour was still being played after seven minutes, so we ended the run |

## What the benchmark lacked

- **No depot edited a document that another had just created.** So no change ever waited for a backlog, except on `contend`, and `large` showed no lag at all. The outage word `replies` adds such edits.
- **No depot took over another's claim.** Bookings are made only on free berths, so nothing could undo a final one. The word `takeover` adds that.
- **It did not count documents with conflicts.** The report now does.
- **A swarm that has stopped answering never reaches the report,** because its hours cannot be played. We gave up two runs of `churn` after 15 and 19 minutes, with nothing to show. Each rule's first breach is now printed as it happens.

## What it has not shown

No run lost a claim silently, or let two rivals both stand. Besides the six cells, we tried three runs with flapping links: two at full size, and one on 14 nodes with thin links.
The first design lost a claim when depots claimed single fields of one document, while a backlog overflowed the memory for waiting changes. `contend` claims only whole keys.
Claims on fields are played by [the simulator](../docs/testing.md) and [the check from outside](../docs/check.md), at a small size. The benchmark also showed no lag of minutes on `contend`, and no slow fold.

## An earlier comparison

This was made as [the present one](236-the-results-of-earlier-builds.md#old-against-new-on-one-machine) was, with an earlier commit of the second design. The figures are the median seconds of three runs, and their range.

| Flags | First design (`d43f095`) | Second design (`8fec638`) |
|---|---|---|
| `--seed 7` | 26.5 (26.3 to 28.2) | 14.9 (14.7 to 15.9) |
| `--seed 11` | 40.1 (37.1 to 42.9) | 22.5 (21.3 to 22.9) |
| `--seed 7 --workload hotfield` | 26.7 (25.5 to 27.3) | 14.7 (14.7 to 14.9) |
| `--seed 7 --outage split` | 23.1 (22.9 to 24.1) | 15.7 (15.5 to 15.9) |

Clients' writes then waited longer with the second design in 10 of the 12 pairs: 29 to 52 ms at p99.9, against 18 to 57.
