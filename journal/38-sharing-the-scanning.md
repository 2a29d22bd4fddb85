# Sharing out the scanning

**Status:** reworked in [entry 75](75-one-scheduler.md). Runs are still packed on demand, a little at a time. A node now offers a packed run by name, so the rules here for guessing who has one are gone.

**Summary:** depots that had stayed in touch with each other during an outage took 69 and 83 s to rejoin, where lone ones took 49. Each held the whole group's backlog, and all of them read and packed the same part of it first.
We had them read different parts, and tell their neighbours which runs were ready. In simulation that took a return from about 30 s to 18.

**Background.** To send a writer's backlog, a node must *scan* its overlay for that writer's rows, and then *pack* (compress) them as a *run*. A scan walks the whole overlay, so it also collects the writers that it guesses will be asked for next, up to 64 MiB.
A *fetch* is a neighbour's request for a run. A *holder* has the new snapshot, and a *fellow* is another depot that is fetching it.

2027-01-04

**The problem.** Depots that had stayed in touch with one another took [69 and 83 s](54-first-results-on-vms.md) to rejoin, where lone ones took 49. We had blamed a metrics scan, fixed it, and got slower.
This time we read the profile. After its swap a returning node spent 7 s of processor, and over 30 s by the clock, on reading and packing runs. Reading the code showed three causes. (That a scan had room for a third is our estimate, and was not logged.)

- Each held the whole group's backlog, but a scan has room for only about a third of it, and kept the writers with the lowest ids. So **all twenty read the same third**, then the next, then the last.
- A scan packed every run that it had guessed at before it sent any.
- A fetch that was waiting for a scan stayed put, even when another neighbour had since come by the run.

**Options.** We simulated the relay alone. A third of the nodes return, each holding the whole backlog. A scan takes 10 s and has room for a third of it, packing is free, and the links need 7.5 s. Each case had four seeds.

| | 60 nodes | 180 nodes (300 in the first row) | Scans for each depot |
|---|---|---|---|
| before | 27.7 to 32.2 s | 31.5 to 31.9 s | 2.4 to 3 |
| read what is waited for first, and guess at random | 26.9 to 28.0 s | 22.5 to 35.2 s | 2.3 to 2.5 |
| **… and say in reports which runs are at hand** | **18.5 to 18.9 s** | **17.8 to 18.1 s** | 2 |

We expected the middle row to be enough, and it gained next to nothing: every run was soon somewhere, but askers could not tell where, and queued behind scans for the rest. One spare bit in the report cured that.
A node now waits for a neighbour that has a run at hand sooner than ask one that must scan, and moves a fetch as soon as there is such a neighbour. The second scan still starts, but nobody waits for it.
The wait ends after 30 s, as a review showed that slow fetches could keep that neighbour busy for any time.

Not built:

| | |
|---|---|
| Room for everything in one scan | By our estimate, some 200 MB more for `freight`, and still a bound for the next workload |
| A quick scan for one's own writer first | By the profile, only a sixth of a scan is making rows. The rest is walking the overlay, whoever is asked for |
| Make runs while still cut off, when the processor is idle | It would take the scan out of the rejoin, but must be redone for hours in case the link returns |

**Packing on demand.** The runs that a scan has only guessed at stay unpacked until somebody asks for them, and are dropped a minute after the last request. At first even the runs that had been asked for were packed by a separate job.
The simulator objected (seed 3002808): with two jobs for each tiny piece, two joining depots never caught up with a busy writer. The scan's own job now packs those.

**On real machines** the case then took 31.6 and 35.7 s, but on VMs about 1.5 times as fast and with a smaller difference, so not all of that is this change. (On VMs as slow as the first, the final build took 43.1 s, again with a smaller difference.) They showed one more flaw. A returning depot at first
knows of one holder and many fellows. It took the fellows as its sources, and kept them. So a returning depot sent 17 MB of snapshot, while the median holder sent 1.4. It now tries holders as it hears of them, backing off
when they are busy. With 90 simulated depots and two seeds, that took the rejoin from 14.8 and 14.2 s to 13.7, and a returner's uplink from 75% full to 60%.
