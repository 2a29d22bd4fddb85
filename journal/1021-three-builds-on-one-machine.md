# Three builds on one machine

2027-01-10

**Status:** a measurement, of `freight` among 30 depots. `scatter` and hubs were not timed again; [journal 950](950-old-against-new-on-one-machine.md) has them at an earlier build.

**Summary:** `bcb759e6` returns in 21.1 s, four times as fast as the first version's 87.5. **It is no faster than release 0.4.0,** which took 20.4 and was ahead in all three turns. The floor is 9.9 s.
A late heal with kills ends 14 to 18 s after the last restart, where **the target is 10.** Returning nodes show their new epoch 2 to 3 s later than in 0.4.0, and with kills the last one 9 to 13 s later.

## How

The builds took turns on a 32-core virtual machine, three times each, always oldest first, with no warm-up and nothing tuned. The newest one's benchmark played and judged all three, and each had its own imports. The seed was new.

    tideline-lab bench rejoin --binary … --imports … --patience 150s --condense --age 1 --margin 3s --deadline 330s --wind-up 40s \
        --depots 30 --scale 0.05 --seed 102011 --moment 0.5        # and: --moment 0.95 --outage kill

A build's two swarms ran side by side, on 16 cores each, and shared the disk. All 18 runs are below, in order. Each was marked `SATURATED`, so the waits are partly the machine's.
**In the new build's third turn (†) the hypervisor withheld up to a third of the cores,** and with kills the disk was saturated too.

Thirty depots is the largest swarm that we tried with `967ae79`, which had been timed only among six. Its turn took up to 293 s, and there was no time for a larger one.

## A heal in mid-epoch

| Seconds after the heal; the floor is 9.9 | 0.1.0 (`967ae79`) | 0.4.0 (`507aa630`) | `bcb759e6` |
|---|---|---|---|
| half of the returners show a newer epoch | 18.3, 22.7, 26.1 | 6.3, 6.2, 6.5 | **8.3, 9.3, 8.5†** |
| half have everything | 76.0, 75.9, 77.6 | 18.7, 19.2, 20.0 | 18.8, 20.1, 19.6† |
| 90% | 85.0, 82.5, 85.4 | 19.3, 20.0, 20.7 | 19.6, 20.5, 21.5† |
| **All have everything** | 88.0, 85.4, 87.5 | 19.5, 20.4, 21.1 | **19.8, 21.1, 22.7†** |
| MB that the median stayer sent | 7.7, 7.3, 7.5 | 1.7, 1.8, 1.8 | 1.7, 1.8, 1.9† |
| a read, p99.9 ms | 55, 63, 44 | 42, 57, 48 | 39, 43, **85†** |
| a write, likewise | 89, 77, 69 | 54, 59, 49 | 47, 55, **109†** |
| a write until it is visible, p99 s | 13.8, 10.7, 12.9 | 2.6, 2.6, 1.9 | 2.6, 2.9, 3.1† |
| peak memory, MiB | 383, 379, 375 | 233, 250, 244 | 266, 268, 283† |

## A late heal, with kills

Four of the ten returners and one stayer are killed. The last is serving again after 18.1 to 18.7 s.

| Seconds after the heal; the floor is 9.6 | 0.1.0 | 0.4.0 | `bcb759e6` |
|---|---|---|---|
| half of the returners show a newer epoch | 26.7, 25.6, 19.2 | 6.8, 6.6, 6.6 | **9.0, 9.2, 14.5†** |
| … and the last | 44.1, 64.4, 74.1 | 8.4, 12.6, 13.4 | **21.4, 21.4, 26.5†** |
| half have everything | 82.7, 81.8, 78.0 | 28.3, 31.7, 33.1 | 29.9, 30.3, 32.4† |
| **All have everything** | 107.5, 103.7, 101.8 | 31.9, 33.8, 34.9 | **32.3, 33.3, 37.1†** |
| … after the last restart; the target is 10 | 89, 86, 84 | 13.8, 15.7, 16.7 | **14.1, 15.2, 18.4†** |
| MB that the median stayer sent | 9.1, 9.2, 9.0 | 2.8, 2.9, 2.8 | 2.9, 2.9, 3.0† |
| a read, p99.9 ms | 162, 56, 55 | 64, 49, 56 | 48, 91, **3,881†** |
| a write, likewise | 177, 76, 91 | 98, 67, 74 | 54, 115, **3,972†** |
| a write until it is visible, p99 s | 18.2, 21.3, 19.0 | 7.1, 6.0, 5.7 | 5.5, 5.7, **11.2†** |

## The audits

Every run ended with one digest on all 30 nodes, and nothing lost. Those of 0.4.0 and the new build broke no rule.
**All six of 0.1.0 broke `stale-marked`,** 222 to 865 times each: a node had no majority for 30 s, and did not say that it was stale. We did not keep the examples.

## What stands in the way

- **The links, and not the cores.** An uplink here carries 94 kB a second. So 1.7 MB are 18 of the 20 s, and 2.9 MB are 31 of the 33. The new build sends no fewer bytes than 0.4.0, and only fewer bytes would meet either target.
- **[Carrying](852-carrying-runs.md) shows no gain on real nodes of this size,** here or in journal 950. It is the likely cause of the later epoch, since runs share the uplinks with the difference, and so more returners are killed before their swap. We have not timed it by itself.
  Its evidence is from the simulator, and from the uplinks that it filled on 1,000 nodes.
- What has changed since 0.4.0 is mostly a node's work among hundreds of writers, which 30 depots do not show.

During these returns no run went row by row because its table had failed. But the store declined 6 to 37% of the bytes of the returners' runs, which we have not looked into.
Tables did fail, three times in the six swarms, each time for a run that was not in key order. [Before the cure](1020-runs-that-went-row-by-row.md), each would have set the mark that slowed a third of 1,000 nodes.
