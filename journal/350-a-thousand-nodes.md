# A thousand nodes, and the other cases at full size

2027-01-08

**Status:** 1,000 nodes miss their target. `contend` on 600 was seen only in part, and the other cases were not run.

**Summary:** one machine holds 60 depots of the real size, so only many machines can say how 1,000 return, or whether the cures for shared keys hold on 600.

## The questions

1. The design has never run beyond 600 nodes. With 1,000 and a third returning, is the last done in 30 s, and what grows faster than the number of nodes? At a core each, that takes 200 eight-core machines.
2. Do `scatter` and `contend` converge on 600 nodes, now that [what stopped them](184-six-hundred-nodes-again.md#shared-keys-two-runs-that-we-stopped) has been mended? That takes 100 to 120.
3. On the same 120: does `freight` keep its time with a new seed, and what does it take with writes stopped, and on half a core?
4. If those leave enough to spend: `geo` links, and hubs.

## A thousand nodes

At `43885fbd`, with the new seed 75910, whose keys end in random bits. No machine was lost, and the audit was clean. **The last node took 70.4 s, and the median 34.5, for a floor of 10.3.**

    lab/bench/on-each-machine … 200 … 75910 … --depots 1000 --moment 0.5 --condense --margin 10s --cpus 4,3,2,1,0 --share-packs --profile

| | 600 nodes, at `be7a5cec` | 1,000 |
|---|--:|--:|
| the difference, MB | 18.0 | 17.4 |
| swapped: median, last, s | 9.0, 13.4 | 9.9, 29.0 |
| the uplinks were full until, s | 20 | 21 |
| runs sent by a node that stayed, MB | 16.8 | 17.1 |
| live sync before the heal: kB a second; share of a core | 190; 0.35 | 185; 0.37 |
| returning nodes that said `current` at 24 to 28 s | 99% | 17% |
| peak memory, MiB | 745 | 838 |

So the bytes do not grow with the number of nodes. Two other things took the time.

- **One slow machine set the median.** Its returning node took 26 s to fetch and 5 to sift, where others took 7 and 0.7. Everybody needs that node's backlog, so nobody converged before 33.5 s.
  The hypervisor withheld up to 78% of a machine's cores. The more machines, the worse the worst.
- **Three returning nodes in four then waited, with idle links and two fifths of a core to spare.** Each was current either at 25 s or somewhere from 40 to 71. Many got a burst of 0.5 to 2 MB about 6 s before that. This one is the product's: [journal 320](320-a-crowd-that-passed-over-its-offers.md) has its likely cause, and a cure that has run only in the simulator.

Founding showed one more thing. The two depots that all the others first dial took 30 s longer than the rest to have everybody's first writes, and one of them took its overload for a path that drops large packets.

## What it cost

We had expected 230 core-hours, and spent 826.

| | Core-hours |
|---|--:|
| starting 200 machines, which took four minutes | 108 |
| the run: 545 s to the heal, where [we had estimated](293-reaching-the-heal.md) about 300, and 200 s more | 335 |
| **14 minutes in which the machines stood idle,** because we were interrupted and did not give them back | 380 |

That mistake took what the third and fourth questions, and `scatter`, were to have had. Starting, waiting, fetching and giving back should be one step, with nobody needed in between.
The estimate had left out how long a compaction takes among 1,000 voters: 30 to 60 s each, of which the fold is a third to a half.

## `contend` on 600 nodes, cut short

At `bbc9aaac`, with the new seed 10944, on 100 machines with six nodes each. It cost 155 core-hours.

    lab/bench/on-each-machine … 100 … 10944 … --depots 600 --workload contend --moment 0.02 --age 0 --bookings-every 1 --folded-bookings-every 100 \
      --real-rate-for 15s --condense --margin 4s --cpus 5,4,3,2,1,0 --share-packs

**Fifteen seconds after the heal, 311 of the 600 had converged. We know no more, and there was no audit.** In [the run before](184-six-hundred-nodes-again.md), none was current after 130 s.
The three that we saw by name had all stayed, so this may say nothing of the returning nodes. Nor is the gain all the product's, since `--real-rate-for` keeps played claims out of dead links.

One slow machine kept the other 99 waiting for 240 of the 548 s before the heal. To avoid idle machines we had fixed the wait at 560 s beforehand, and it ran out with 85 s of the budget unspent.
The step should have ended by the budget, and not by a guess. And the benchmark should be able to drop a machine that is merely slow, as it does one that is lost.
