# Old against new, on one machine

2027-01-10

**Status:** a measurement, of 30 and 36 depots. It says nothing of costs that grow with the writers: [on 600 nodes](910-the-return-on-600-and-1000-nodes.md) a build of the same day collapsed after `scatter`'s return.

**Summary:** `scatter` returns in 19.1 s where `67331475` takes 20.5, so [the first design's loss](840-a-candidate-that-spreads-early.md) is gone. With hubs, and on `freight`, the new build is level with release 0.4.0 (`507aa630`).
**Only `freight` without hubs is within twice its floor.** Writes waited longer on `scatter` in five pairs of six, and on `freight` a returner shows its new epoch about 2 s later.

## How

The builds took turns on a quiet 32-core virtual machine, three times each, with no warm-up. The newer one's benchmark played and judged both, and each had its own imports. All 27 runs are below, in order, and all their audits were clean.
Every run was marked `SATURATED`, since the nodes shared cores, so the waits are partly the machine's.

    tideline-lab bench rejoin --binary … --imports … --patience 100s --condense --age 1 --margin 3s \
        --workload scatter --depots 36 --scale 0.06 --link-scale 0.2 --hours 1 --moment 0.15 --seed 95017 --serve=--homecoming-rows=100000   # and: --hubs 4
        # or: --workload freight --depots 30 --scale 0.05 --moment 0.5 --seed 95023   # and: --hubs 3

To save time, each build's two `freight` swarms ran side by side, on 16 cores each, by `taskset`. They shared the disk.

## `scatter`

The steps are from the nodes' logs. The benchmark now plays the last stretch in slices, and the seed is new, so these compare only roughly with journal 840's.

| Seconds after the heal; the floor is 5.7 | `67331475` | `fb6c73ab` |
|---|---|---|
| the call | 2.1, 2.3, 2.7 | 2.1, 2.2, 2.2 |
| the last seal | 3.0, 3.1, 3.7 | 2.9, 3.2, 2.9 |
| the draft | 7.9, 7.8, 8.0 | 6.5, **8.2,** 7.1 |
| the join | 10.8, 10.5, 11.2 | 8.8, 10.2, 9.8 |
| it is confirmed | | 9.6, 11.7, 11.1 |
| the commit | 19.9, 19.9, 20.3 | 18.0, 19.2, 18.6 |
| half have everything | 19.6, 19.7, 20.0 | 17.7, 18.9, 18.4 |
| **All have everything** | 20.3, 20.5, 20.8 | **18.7, 19.6, 19.1** |
| MB that the median returner received | 6.4, 6.2, 6.1 | 6.4, 6.4, 6.4 |
| … and the median of those that stayed | 4.2, 4.2, 4.2 | 3.8, 3.9, 3.8 |
| a read, p99.9 ms | 22, 20, 30 | 23, 23, 29 |
| a write, likewise | 45, 60, 173 | **59, 81, 294** |

The gain of 7% all comes before the join. From there to the end takes 9.3 to 10.0 s in both builds, and the return is 3.4 times its floor. The uplinks of those that stayed were 69 to 74% used, and the nodes computed for under a third of the time.
**A returner receives no fewer bytes than before** in a swarm of this size. We do not know why writes waited longer. In the third pair the disk was saturated for both.

| With `--hubs 4`; the floor is 1.2 | `507aa630` | `67331475` | `fb6c73ab` |
|---|---|---|---|
| the call | 1.6, 1.6, 1.7 | 2.9, 1.5, 1.6 | 1.9, 1.6, 1.5 |
| the last seal | 2.6, 2.4, 2.6 | 3.4, 2.4, 2.3 | 2.5, 2.3, 2.2 |
| the draft | 4.1, 4.0, 4.6 | 5.0, 4.2, 4.4 | 4.4, 3.8, 4.3 |
| the join | 6.2, 6.5, 7.0 | 7.3, 6.8, 6.7 | 6.5, 5.9, 6.3 |
| the commit | 9.7, 10.3, 10.7 | 10.6, 10.2, 10.0 | 9.9, 9.7, 10.0 |
| half have everything | 9.4, 10.0, 10.4 | 10.3, 9.9, 9.8 | 9.6, 9.4, 9.6 |
| **All have everything** | 10.1, 10.7, 10.9 | 11.1, 10.6, 10.7 | **10.6, 10.4, 10.7** |
| a read, p99.9 ms | 26, 55, 30 | 29, 20, 21 | 23, **63,** 29 |
| a write, likewise | 40, 60, 60 | 40, 46, 126 | **79, 62, 95** |

The three are level, at **nine times the floor.** The new build logged no separate confirmation. No step dominates: about 4 s go by until the draft, 2 until the join, and 4 until the end. Uplinks were 6 to 16% used, so bytes are not the limit.

## `freight`

| Seconds after the heal | `507aa630` | `d0455164` | With `--hubs 3`: `507aa630` | `d0455164` |
|---|---|---|---|---|
| the floor | 9.9 | 9.9 | 2.4 | 2.4 |
| half of the returners show a newer epoch | 7.7, 6.1, 6.0 | **8.2, 7.9, 8.3** | 2.7, 2.5, 2.5 | 3.1, 2.7, 2.9 |
| half have everything | 21.9, 18.0, 18.1 | 17.7, 17.5, 18.4 | 7.4, 6.1, 5.6 | 6.0, 5.5, 6.2 |
| **All have everything** | 23.8, 19.3, 19.6 | **19.6, 18.5, 19.3** | 8.0, 6.3, 9.1 | **6.3, 6.1, 6.3** |
| a read, p99.9 ms | 397, 59, 49 | 52, 54, 100 | 245, 51, 64 | 81, 63, **9,749** |
| a write, likewise | 774, 64, 57 | 71, 54, 93 | 338, 69, 69 | 93, 76, **11,194** |

**The machine was not quiet in two of these turns.** In the old build's first, the hypervisor withheld 6 to 11% of the nodes' cores, so it should not count as a gain. Without it we can say only that the new build is no slower.
It is just within twice the floor, with the uplinks of those that stayed 93% used. **With hubs it takes 2.6 times the floor.**

In the new build's third turn, **requests in the swarm with hubs waited 11 s.** That run was marked saturated by the disk and by the hypervisor, and its return took no longer. So we suspect a stall of the machine outside the return. But the swarm beside it showed none, and the logs were not kept, so the cause is not known.

The later epoch may be the price of [carrying runs](852-carrying-runs.md), which share the uplinks with the difference. We did not time that by itself.

## Not measured

- `freight` among 60 depots.
- Whether [putting off live changes](851-catching-up-comes-first.md) helps a starved node. It is now [off by default](961-where-a-stayers-core-went.md).
- The first version, `967ae79`. [Journal 1021](1021-three-builds-on-one-machine.md) has it.
- Later builds, which turn that off, and use no tail in an epoch of over 64 writers.
