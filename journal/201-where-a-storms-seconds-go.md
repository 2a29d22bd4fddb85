# Where a storm's seconds go

**Status:** in use.

**Summary:** the uplinks are full for nearly all of a return, so its length is the bytes that they carry, and a tail. We removed a straggler that cost four seconds, and several kinds of needless bytes.
We also found why depots that had stayed fell 15 s behind one another on modest uplinks.

## In the simulator

These are 120 nodes at full size, in [the model of entry 200](200-who-packs-a-run.md#how-we-measured). Each time is the last node's, for one seed.

| Change | Before | After |
|---|---|---|
| Leave a run that has stopped coming, and shed no link in a storm | 23.9, 26.3 | 20.4, 20.2 |
| A returning node serves its fellows four times as fast as those that stayed | 21.4, 20.4, 20.8 | 21.0, 20.2, 20.0 |
| Sixteen times as fast (not kept) | the same | 21.5, 20.5, 20.9 |

**The last node lacked one run.** It had begun one copy, whose source then went away, and that shut out whole copies at other neighbours until a long timeout. It then had yet another packed.
Sources went away because the mesh shed its surplus links as soon as the neighbours had swapped. The two fixes were measured together.

The uplinks are still idle for about 1.5 s at the swap, while runs are scanned for, and for the last 2 s.
On `geo`, with the same bytes, those are 10 s each of 113, and serving fellows first gained one second.

## On real nodes

Sixty depots of the real size have a tenth of the links' speed, and as many neighbours. So small packets weigh ten times as much there as in the target.
The logs and timelines of such runs showed the following. Except where a figure is given, no change's own gain was timed.

- **News took a packet on every link.** That was so for each offer, each piece and each run applied, and the pacer counted no headers, so uplinks overflowed. News now waits for other frames, within a hundredth of the uplink.
  A simulated node sent 3,200 small packets in place of 5,000, and 2,800 in place of 4,800 at a quarter of the speed. They are now charged in full, so payload may take 88% of an uplink, not 85%.
- **Withdrawals doubled the live bytes** before the heal, and began again while the last nodes were catching up. They and their lists now wait for a minute after a return to a large swarm.
- **A returning depot that first met a fellow sent it an unsifted backlog.** Its swap then dropped that run, so its keys were spelt out for the whole swarm. It now waits up to 3 s for news, and a small run is abridged a second time.
- **Sources were switched in mid-storm,** and each new one spells out every key again. That waits too.
- **One returning neighbour could end all of a node's streams.** Its long gap was taken for a burst of writes, so every neighbour got the node's changes as rationed runs, behind the storm's. Lag reached 14 to 17 s.
  This needs an uplink of a few Mbit/s or less. We first blamed the ration on frames, and changing that did not cure it.
- **A run was still served after an epoch had covered it,** beside that epoch's own fetch.

The first of those and the last two were timed together, in one pair of runs on a saturated 32-core VM. The builds also differ by unrelated work. Both audits were clean.

    tideline-lab bench rejoin --seed 11 --scale 0.1 --depots 60 --age 2 --margin 8s --moment 0.8 --share-packs

| | First, median and last, s | Lag p99, s | Sent by one that stayed, MB |
|---|---|--:|--:|
| `0ee0889e` | 30.6, 32.9, 37.0 | 18.2 | 6.7 |
| `3b0e6a4e` | 25.9, 29.0, 33.1 | 3.4 | 5.9 |

The floor is 9.9 s. The uplinks are full from the first second to the 28th, but for two at the swap. We reckon that differences and runs are under half of those bytes, and have not divided up the rest.

The reshuffled histories also showed an older fault: no [shortcut](155-whose-link-is-at-fault.md) was taken beside a slow run that had timed out.

## Not done

Changes made after the heal could wait until the backlogs have crossed. We reckon that two seconds on the measured number, but no depot would be current any sooner.
A new stream costs 15 to 17 bytes a change, against 6 once its keys are known. It could learn them from the run before it.
