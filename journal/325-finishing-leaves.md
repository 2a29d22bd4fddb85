# Finishing leaves

**Status:** in use. A return of leaves with every key is slow at full size, and that has not been mended.

**Summary:** the default pace is 5 s, which costs 407 GB a month where 1 s cost 1,110. A lane's update stays open, so urgent changes arrive within 2.4 s at p99. The first run at full size was sound, but took 138 s. [Journal 327](327-homes-and-leaves-against-their-targets.md) has all the targets.

## The default pace

A full node receives 730 GB a month. These are from `tideline-lab bench rig --leaf --scale 1 --age 6 --seed 1`.

| Pace | GB in 30 days | Packing and applying, s | |
|---|--:|--:|---|
| 1 s | 1,109 | 0.08 and 0.14 | Dearer than a full node |
| **5 s** | 407 | 0.62 and 0.60 | |
| 10 s | 291 | 0.60 and 0.57 | Leaves under a second for 1 MB to cross, before answers are stale |

A partial leaf keeps 1 s. A pace that follows the load was not built, since `status` and the promise of convergence would then name no fixed time.

## Urgent changes

A lane asked for each update only once it had the last, so a change waited for up to a round trip of a full link. Two updates on their way would have needed a rule for a position that crosses them. An update that stays open needs none.

This is `leafbench -scene photos -- --pace 1s --urgent hold/`, on 64 kbit/s with 600 ms and 1% loss. Runs before a semicolon have 410 writes each way, and those after it 986. Up to nine ran at once on one core.

| p99, s | Inward | Outward | The link is full, in and out |
|---|---|---|---|
| Before | 3.3, 3.5, 3.1 | 1.9, 2.2, 2.2 | 46% and 85% |
| **An open update** | 2.2, 2.1, 2.4; 2.1, 2.1 | 2.1, 2.3, **3.6**; 2.9, 2.2 | 58% and 77% |
| That, and one more packet 100 ms after each outward write | 3.1, 1.6, 2.6; 2.4, 2.1 | 3.2, 2.0, 3.0; 2.5, 2.4 | 58% and 77% |
| An open update, and a queue of 80 ms for 250 | ; 1.5, 1.5 | ; 2.6, 2.1 | 61% and 63% |

We expected the extra packet to help TCP find a loss sooner. It showed no gain. The shorter queue is quicker, but takes a sixth from a ship's uploads.

## At full size

`bench rejoin --seed 7 --scale 1 --depots 24 --leaves 21 --pace 5s --age 0 --moment 0.3 --condense --share-packs`, once, on a 32-core AMD EPYC machine with a core for each node. Seven leaves returned from three hours away.

Nothing was lost, and no node passed 901 MiB. The returners had swapped after 8 to 18 s. But the nodes converged after 16 s, 85 s at the median, and **138 s**, against a floor of 2.4 s.

The busiest node used 137 s of its core in those 138, and one sent 249 MB. We take that to be an upstream whose leaves had fallen out of step, so that it packed rounds for each alone: seven of those need 4.3 s in every 5, before any backlog.
That was not profiled. The thing to try is to begin no round while another is being packed, so that leaves which wait share the next.

## Two faults

- **A round trip that rose** from 50 ms to 1.3 s left a link 30% used at 64 kbit/s, and 1% at 2 Mbit/s, for as long as it lasted. The window now takes the least of its last three probes, and passes 90% within minutes.
- **A leaf with a budget** began in debt for its handshake. So after a restart it said `paced`, and waited a whole pace. Its bucket now starts with 64 KiB.
