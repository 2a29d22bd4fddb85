# Who gets the uplink in a storm

**Status:** in use in part. Snapshots still go before backlogs, but by a simple weight in the scheduler of [entry 75](75-one-scheduler.md). The 85% share, the cap on each socket and the wait for fuller packets remain. [Entry 45](45-first-things-first.md) replaced the last step.

**Summary:** when many depots return at once, three kinds of traffic compete for each uplink. Sending the new snapshot's differences ahead of the returning depots' backlogs made the whole return an eighth faster in simulation.
On real machines we then found that we were overrunning the link, sending too many small packets, and receiving backlogs faster than one core could store them.

**Background.** A *difference* brings a returning depot to the new epoch, and it then *swaps* to that epoch. Its *backlog* is its own offline writes, sent as *runs*, which can reach the depots that stayed only after the swap.
Nodes then had *live* links for changes and runs, and separate *bulk* links for differences. BBR is the TCP congestion control that we use ([entry 10](10-transport.md)).

2027-01-04

**The problem.** Three kinds of traffic share an uplink: live changes, snapshots' differences, and the returning depots' backlog. The backlog travels on live links, so it
went before the differences. At 600 simulated depots the first few to swap brought everyone's backlog with them, and the other 166 fetched on what was left: they swapped
between 25 and 40 s, after those who stayed had finished. The same bytes must move in any order, but a difference has to be built once it has come, and until then its
fetcher can pass the backlog to nobody on the new epoch.

| Option | |
|---|---|
| Move runs to bulk links | Shares fairly, and frees live links of them. But a writer's live changes follow its run on the same link so as not to overtake it. Not built |
| Give runs a tenth whenever a snapshot is queued | One stuck fetcher would then hold up the backlog for all. Not built |
| **Leave snapshots what they have been taking, and up to 15% more** | Chosen. They grow into the link within seconds, and what they do not use goes to runs |

In simulated time, one seed, with a fiftieth of the data on links of a twenty-fifth:

| | Converged | Swapped: median, last | Returners' uplinks |
|---|---|---|---|
| 120 depots, runs first | 26.6 s | 22.0, 25.7 | 59% full |
| 120 depots, snapshots first | **23.1 s** | 14.3, 22.1 | 77% |
| 600 depots, runs first, 3 sources each | 43.9 s | 32.0, 41.6 | |
| 600 depots, snapshots first, 12 sources each | 31.7 s | 15.5, 29.7 | 82% |

Runs went first until `c18ef13`. The last two rows differ in two things, so only the first two measure this change. It costs those who stayed a second: they had the backlog at 23.1 s against 22.0.

**A wrong turn.** The first comparison, on links of a fiftieth, showed little: 85.7 s against 91.4. Shrinking a link had also shrunk each fetcher to three sources,
and those who drew busy ones took four times as long as the rest. The simulation now sizes the number of sources for the real link.

**Runs also overran the link.** They were allowed 92% of it. We had forgotten that a node is downloading just as fast, and that TCP's acknowledgements for that use the uplink too. On real machines live links had resent
8 to 14% of their bytes where 1% are lost. The share is now 85%; the table was measured at 92%.

**That was not the whole cause.** The kernel's own account of those links showed most of them still in BBR's first phase, pacing at 30 to 40 Mbit/s into a link of 15,
and one had resent 27% of its bytes. BBR leaves that phase only when it has filled the link for three round trips, and a sender that paces itself never lets it.
Each socket's pace is now capped at 90% of `--uplink`.

**Small frames.** On 30 one-core VMs at 1,500 writes a second, a node at rest sent 620 packets a second, and they cost more than the changes in them. A link holds a change briefly, so that others can share its packet. That wait
grew in proportion to the traffic, so the number of frames was the same at any rate. It now grows with the square root. At 3,000 writes a second in simulation, a change
costs 16.1 bytes instead of 23.0, and the median lag is 170 ms instead of 140. At the full rate nothing changes.

**Then the links outran the processor.** With runs half the size and less resent, one-core VMs received the backlog faster than they could write it out. A store that fell behind refused
everything, live changes too, and the relay dropped runs that it had already unpacked: 53 refusals on 24 of 30 nodes, and a lag of 6.1 s at p99. Now a node that is behind asks for no more runs,
keeps those on their way packed in memory, and has a reserve of buffer for live changes.

The next run took 32.3 s against 46.3, with other changes too (flushes at full priority, a cheaper rebuild), and had no refusals. But the lag still reached 7.3 s in its worst second. Live frames were waiting behind runs on the slowest machines' loops. (The *loop* is the one thread that runs a node's protocols.) So runs were also set aside
when they had taken more than 60% of the loop's time, provided that there are live changes to make way for. Unpacking them off the loop would not help on one core.

**We have no evidence that this last step helped.** The next runs were on 60 slower machines, and their worst seconds were 8.9 and 6.1 s. With so many cores full, a change meets a slow one whichever way it goes.

*Later:* unpacking off the loop did help the lag, and [replaced that step](45-first-things-first.md).
