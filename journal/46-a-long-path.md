# A fetch on a long path

**Status:** in use in part. Asking for ranges before the manifest has come remains, and BBR is now restarted [on every link](101-what-holds-a-hub-back.md). The windows and the rules for repeating a request are now those of [entry 75](75-one-scheduler.md).

**Summary:** on geostationary links, with a round trip of 1.26 s, a rejoin took 87 s while the processors sat idle. The time went on round trips, on request windows that collapsed after each lost packet, and on pauses in TCP itself.
With this entry and the next, our test rig went from 93 s to 64, which still missed the 60 s target.

**Background.** The *manifest* lists a snapshot's key ranges and their hashes, and is fetched first. A *window* is how much a node has asked one source for and not yet received. A *cold* connection is one that TCP has not yet brought up to speed.
BBR is the TCP congestion control that we use ([entry 10](10-transport.md)). The *endgame* is the end of a fetch, when idle sources are asked for what slower ones still owe.

2027-01-04

**The problem.** On `geo` a rejoin took [87.2 s](54-first-results-on-vms.md#other-cases), with cores idle. The simulators could not show why, as they have no TCP.

**How we measured.** Sixty real nodes on one shared machine, each in a network namespace, behind a small program that delays, limits and loses their packets (the queue is 200 ms unless said).
The bytes are those that the real run's floor implies: a difference of 12 MB in 1,800 ranges, 20 backlogs of 280 kB, and 3,000 writes a second. But the documents are few, and sleeps stand for
building and scanning, so **this says nothing about the processor.** The old build took 94.0 and 92.5 s there, in the same shape as on VMs. Like runs differ by about 4 s. The rig is not in the repository.

| Seconds until the slowest has all | Before | After this and [the next entry](47-passing-a-run-on.md) |
|---|---|---|
| `geo`, each alone | 94.0, 92.5 | 64.0, 64.5, 63.5 |
| … with queues of 1 s, and of 50 ms | | 59.5, 69.5 |
| `geo`, in touch | 84.5 | 57.0, 60.0, 61.0 |
| `leo` (22 MB and 570 kB), each alone | 23.0, 24.5, 29.0 | 22.5, 23.5 |
| `leo`, in touch | 25.0 | 21.5 |

**So `geo` still misses, by about four seconds.** (Later, 600 real nodes took 64.1 s, and 60 VMs 53.1.) At that rate the bytes alone need about 36 s. The last swap came down from 62 s to 35.

## What the time was
- **Six seconds for the manifest,** on one cold connection, while the others stayed cold. A range can be asked for by its number, so the fetch now guesses that it lacks them all, and asks for some in its first message.
  Splitting the manifest among sources was not built: by our estimate it would start three seconds later, and could not say who had sent a wrong part.
- **Windows collapsed.** A window shrank by one range for each range that came late, and one lost packet makes a whole window late. A window is now what its source delivers in two and a half round trips.
  Then they overshot, having grown on a stretch of small ranges, and the endgame repeated 2.7 MB of 13. So each source is now asked for ranges from all over the snapshot. That costs holders a seventh more differences in [the simulated storm](11-the-fetch-storm.md).
- **Eight connections start slowly.** Where the round trip is over half a second, a node now has three times as many links, and dials them all at once. It goes by the best round trip that it has seen, or a busy core would pass for a long path.
- **BBR shuts a connection to four packets every ten seconds,** for two round trips. Links that were made together did so together, and then overran the queue. Setting BBR anew every eight seconds prevents it.
  That takes away part of its restraint, so it is done only beyond 300 ms, and only with `--uplink`, which paces the node anyway.

Each of these was taken out in turn from a build that took 67.5 s twice. They are single runs, and * marks those made while the machine was overloaded.

| Without | Swaps: median, last | All done |
|---|---|---|
| nothing | 32.5, 35 | 67.5 |
| the guess | 38.5, 41 | 72.5 |
| restarting BBR | 37.5, 39.5 * | 72.5 * (two earlier pairs: 81 against 73, and 76.5 against 71.5) |
| 16 sources, but 12 | 33.5, 37 | 68.5 |
| counting packets' headers, and larger receive buffers | 34, 36 | 69.5; left out |
| writing to the socket in 4 kB slices | 32.5, 35 | 67.0; left out |
| nothing, and the route's `initcwnd` raised to 60 | 29.5, 33 | 64.5; it needs root, so it is the operator's |

Giving half of the fetchers three times the sources of the rest, so that some would swap early, gained nothing that we could see (66.5 s).
In the simulated storms the slowest went from 21.6 s to 17.9 on `geo`, and from 3.7, 10.5, 28.6 and 42.5 to 3.4, 10.3, 28.9 and 42.3 on `leo`.

## A thin downlink, again
[A second copy of a large piece](44-a-fetch-that-is-overtaken.md) doubled the time on a downlink that the node did not know. Now a large piece begins with small chunks, so it is soon seen to be coming; only one piece at a time is asked of two sources;
and the second source is hung up on unless it is twice as fast. The two cases in the test are within 1.25 of their floors. The one trial still costs a window's worth of bytes.
