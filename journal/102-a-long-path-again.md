# A long path, again

**Status:** the early report and the larger block are in use. The target for `geo` is still missed. This follows [entry 96](96-where-a-long-path-goes.md).

**Summary:** a tiny rejoin on real packets now takes 5.8 round trips, and a short one 6.3. The main job on `geo` still takes about 55 s against a target of 45, and three kinds of tuning changed nothing.
Its uplinks are full for about 30 s and nearly idle for the rest, because the snapshot and the backlogs travel one after the other.

## Small returns

These are real packets on `geo`, where a round trip is 1.28 s. Six runs shared three cores. In about a third of them a lost packet cost another round trip or two, so the table gives the median.

    cd lab/peers && node run.js --systems tideline --link geo --documents 10000 --away-writes 10 --stayed-writes 400

| Return | Build | Runs | Seconds: median (range) | Round trips |
|---|---|--:|---|--:|
| tiny: 10 and 400 writes | before | 12 | 8.3 (7.9 to 11.6) | 6.5 |
| | with the early report | 18 | 7.4 (7.3 to 10.1) | 5.8 |
| short: 1,000 and 7,000 writes | with the early report | 12 | 9.9 (9.2 to 12.4) | 7.7 |
| | and the larger block | 6 | 8.1 (8.0 to 10.8) | 6.3 |

A trace of the frames showed two round trips that bought nothing.

- **Clocks were traded only after the swap.** A node then needed one round trip to hear what its neighbour had, and another to get it. The neighbour now says so at once, while the fetch runs.
  It names only the writers with few changes. For the others the returning node should first hear which runs are on offer, or it would have the same backlog packed many times.
- **A block was 4 kB on this link, and a range's difference is often 5 or 6.** The size of a piece is not known until its first block comes, so the second took another round trip. A block is now 25 ms of the uplink and not 10, which is 9 kB here.

## The benchmark's own check

It had said that a downlink of 20 Mbit/s carried 2. We suspected the congestion control, or the size of the buffers. It was neither: the check was wrong.
It tried the uplink first, on the same connections, and the megabytes that were left in their send buffers kept the uplink full. So the download's acknowledgements waited behind them, or were dropped.
Half of the timed stretch was also slow start. With new connections for each direction, and eight round trips to warm up, it carries 13 to 14 Mbit/s down and 2.1 to 2.5 up, of 3.

## The main job

We played it with 18 nodes on three eight-core VMs, at full size.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 18 --cpus 2,3,4,5,6,7 --share-packs --link geo --moment 0.5 --age 0

| Seconds after the heal | What happens | Uplinks |
|---|---|---|
| 0 to 5 | TCP, TLS and the greetings | idle |
| 5 to 12 | New connections reach their speed | about half full |
| 12 to 24 | Each returning depot fetches a difference of 9.8 MB | full, for the depots that stayed |
| 24 to 33 | The last blocks come, the depots swap, and they pack and offer their backlogs | idle |
| 33 to 48 | Every depot gets 5 MB of backlogs | full |
| 48 to 55 | The last runs are applied, and live sync catches up | idle |

The floor is 25.6 s, and the bytes that moved were close to the net change. So entry 96 was wrong to ask for a third fewer bytes: the time is lost between the phases.

| Tried, one run each | Converged: median, last | Last swap |
|---|---|--:|
| nothing | 53.7, 54.7 | 29.3 |
| [restarting BBR every six round trips](101-what-holds-a-hub-back.md), which changes little on this path | 55.0, 55.9 | 31.8 |
| the larger block, and asking a second source for the last blocks of a fetch | 51.7, 55.0 | 31.5 |
| those, and sources that favour some fetchers by up to eight times, so that they would swap early and fill the gap | 51.6, 55.6 | 30.0 |
| none of the last two rows, on a later build | 51.6, 54.6 | 30.3 |

The second source also broke a test's bound on repeated bytes. The favouring did not spread the swaps at all. We kept neither, and did not commit them.

**What would work** is to send backlogs while the fetch runs. By the table that would fill the gap of 9 s, and use the returning depots' uplinks for 20 s more, so we estimate 45 s.
But a backlog is small only once its depot has swapped. It then [names keys by their places](116-where-the-bytes-go-on-600-nodes.md) in the new snapshot, and leaves out the values that were beaten.
On `leo`, with 60 depots, the first of those was the difference between 54 s and 31. So we did not build it.

On 600 nodes the job [took 83.5 s](../docs/results.md), in one run. We have not divided that run into phases.
