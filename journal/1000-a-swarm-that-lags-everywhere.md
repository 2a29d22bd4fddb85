# A swarm that lags everywhere

2027-01-10

**Status:** in use, and measured on twelve real nodes among 600 made-up writers, on a machine that was shared and busy. That these were the causes [on 600 nodes](910-the-return-on-600-and-1000-nodes.md) is inferred from that run's profiles and times. [The next run there](1070-the-return-on-600-nodes-after-the-collapse.md) did not collapse.

**Summary:** a node that lagged was sent short runs in place of streams, for two reasons. Its neighbours' tails held only 15 s. And after two minutes behind it called itself a straggler, which is meant for thin links.
Each such run cost a neighbour a scan, and its receiver more in reads than it had saved, so lag kept itself going. Now the tails keep what a neighbour lacks, only a thin or full link makes a straggler, and the busy keys of a run are cheap to read.
**A node that cannot keep up with the live load lags by over three minutes, which is more than before, and some of its writes may still time out.**

## The problem

After `scatter`'s return, 600 nodes fell ever further behind. They were still not level 150 s after the load had been stopped. This is the median stayer, at its worst writer.

| From second | 60 | 120 | 150 | 180 | 210 | 270 | 360 | 540 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Lag, s | 32 | 78 | 87 | **73** | 78 | 98 | 148 | 282 |
| Nodes that were current | 152 | 0 | 5 | **72** | 68 | 0 | 0 | 0 |

So **the swarm had begun to recover, and turned at about 200 s.** The stayers had ceased to be current from 60 to 90 s, two minutes before.

| One stayer's processor, s in 20 | From 42 s | From 294 to 419 s |
|---|--:|--:|
| taking live changes | 2.2 | 0.6 |
| taking in runs | | 1.1 |
| scanning for neighbours' runs | | 1.6 |
| merging tables, mostly to spell out kept runs | | 1.7 |
| clients | 3.6 | 7.3 |
| … of that, reading kept runs | | **3.1** |
| the rest of the loop | 3.0 | 3.8 |

Hardly anything was streamed. To take a run in was cheap, as [journal 851](851-catching-up-comes-first.md) had found. But to scan for it, read it and spell it out cost six times as much again, and nobody had counted that.
The reads fell in the queue of writes, which is why those waited for minutes. There was little to spare in any case: the 64% of a core before the heal was with 400 writing, and we reckon 85% with 600.

## The reproduction

    tideline-lab bench lag --warm 10 --held 60 --seconds 200 --core 0.7 --slow 1

Twelve real nodes stand in a ring, each linked to two on either side. The changes of 600 made-up writers enter at eleven of them, 30,000 a second on shared keys, and each node has a depot's clients. All changes are held back for a minute.
A node may have 70% of a core, of which the load takes a half to three quarters, by how busy the machine is. One has only 35%.

Three earlier forms misled us.

| | |
|---|---|
| Starve the nodes of processor | Their clients queued for 30 s, and the benchmark itself ran out of processor |
| Let them choose their neighbours | Twelve all link to one another, so no change is passed on twice. The old build was level in 40 s |
| Stop each node for a share of the time | Other programs then took from what was left, and neither build had enough for the live load. A node is now rationed by its processor time |

## What changed

1. **The tail keeps a page for as long as some neighbour lacks it,** in four times its own room. That is about 90 s of this load, so any gap under 4,096 changes is streamed, and so is what follows a run. It replaces [pins](850-pins-that-emptied-the-tail.md).
   A node that has just fetched an epoch still gets runs, which it shares with all who return.
2. **A swamped node keeps a source that is ahead of it.** Another would repeat all that waits in its inbox.
3. **At 4 MiB of inbox it stops its streams,** and asks again once it has applied them. Its lag then lies in its neighbours' tails, and not in its sockets, where heartbeats waited behind it. Meanwhile it asks for runs of the gaps that are long, once in 30 s.
4. **The keys that a table's kept runs share are spelt out in memory** as it is opened. A busy key is in every run, and each took some 15 µs to open.
5. **A node whose downlink has shown that it has room never straggles.** A [straggler](672-the-remainder.md) gets a run for each gap of 32 KiB, which here is a few seconds, until it has been level for 30 s. Any node became one after two minutes behind.
6. **Strain is deleted.** The loop also no longer goes through every table's writers at each tick, which took 3% of a core.

We found the fifth last, from the slow node, whose writes still timed out after the other four.

## Measured

These ran in the order new, old, new, old, beside a load average of 100 to 180. There are two of each, where there should be three.

| | Old (`81d97472`) | | New (`ad90c811`) | |
|---|--:|--:|--:|--:|
| All but the slow node were level after, s | **not in 140** | 55 | 55 | 55 |
| The median node's worst writer, at the end, s | 48 | 0.6 | 0.8 | 0.7 |
| The slow node's longest lag, s | 140 | 115 | **195** | **200** |
| … its requests that failed, of 21,000 | 37 | 0 | 0 | **204** |
| Peak memory, MiB | 759 | 804 | 1,085 | 1,099 |

**This does not prove the cure.** The old build recovers too when it has room, and in its failed run other programs kept the nodes from about a quarter of their share.
What the benchmark does show is each mechanism, in the profiles. The new build also has other changes of the same hour, such as more room for the collector.

Each change by itself:

| | Before | After |
|---|--:|--:|
| 1. Twelve simulated nodes that lag by a minute: scans, runs | 20, 65 in the first 30 s | 0, 0 |
| … that lag by two minutes, with slow jobs: runs for their 132 gaps | 198 | under 149 |
| 2. Sources that a swamped node left in 40 s, simulated | 2 | 0 |
| 3. Asking for runs while it drains: a simulated slow node's longest lag, s | 185 | under 117 |
| 4. After 600 runs of a minute each, a store's time in kept runs for 10 s of requests, s | 2.01 | 0.29 |
| … its time to open those runs, s; and their memory, MB | | 0.54 more; 36 more |
| 5. The share of its time that the slow node's neighbour spent scanning | 17 to 19% | 0 to 5% |
| … the slow node's requests that failed | 166 | 0, and 204 |

With the first two and 70% of a core, a backlog was streamed for 27% less a change than live traffic, since its batches are large. That is from one run's slope: lag fell by 1.5 s a second, with 37 points of the node's share going to live changes and 30 to spare.
The fourth is from `bench busy --minute 1 --returned 600 --docs 600000 --warm 0 --seconds 10 --measure store`, and gave the same answers.
**It has a price:** in the rig's small `scatter`, taking in a row rose from 217 statements to 379, and merging one from 42 to 199, since each new table spells its shared keys out again. The rig counts no reads.
We took that, because it is paid in a job and not in the queue of writes. Runs of over 16,384 keys, such as a full-size backlog, are left alone.

These runs came between, with 60% of a core, which left almost nothing to spare when the machine was busy. They show the noise more than the changes.

| | Level after, s | The median node's lag after 130 s: mean, worst writer | Failed at the slow node |
|---|--:|--:|--:|
| None | not in 130 | 23, 49 | 0 |
| 1 to 3, on a quieter machine | 55 | 1, 3 | 766 |
| … and runs while draining | **not in 130** | 5, 13 | 683 |
| … and 4 | **not in 140** | 2, 13 | 395 in 140 s |

## The options that lost

| | |
|---|---|
| Revert the flush before runs (`e949ae44`), or the later merges (`c9c79742`) | Not tried. Both matter only once runs are many, and neither made them so |
| Make runs the cheap way: pack them from the tail, at 20 s of lag | It would recover sooner near capacity. But each run leaves a hole in its receiver's tail, so runs would splinter as they spread, and on shared keys their reads are dear |
| A tail on disk | Streaming more than 90 s is not wanted, and it adds ways to fail |
| Spell short runs out as they come | About as dear as reading them, and `freight` needs them kept |
| Put off live changes | [A loan](961-where-a-stayers-core-went.md), which every node took at once |

Our first guess was that the tail was all of it. That cured the ordinary nodes, and left the slow one worse off: it now got its runs, and could not afford to read them.

## What stands in the way

- **Catching up is only a quarter cheaper than keeping up.** So a lag lasts about as long as the load's share of the core, over what is spare. At 85% we reckon over two minutes for each one lost, and at 100% it never ends. Only cheaper live changes help.
- **A node that cannot keep up lagged by 200 s,** and was stale meanwhile. When its writes timed out, its clients took half of its processor, and kept runs only 5%.
  From reading `relay/inbox.go`, it may miss its turn to ask for runs: that lasts a second, and a node in a crowd first waits longer than that for offers. We have not confirmed it.
- **Writers are not caught up evenly.** Some stand still for half a minute while others are level, since a short gap goes before a long one.
- **Memory.** A node's peak rose from about 780 MiB to 1,085, with a neighbour that lags for good.
- A node that is not told its downlink, and has never received 256 KiB in a second since it fell behind, still straggles after 10 s.

## Overload

`BenchmarkOverloadedSwarm` ran once on the new build, on the same busy machine. [Journal 711](711-a-share-of-the-core.md) has it on a quieter one.

| | Twice its capacity | Five times |
|---|--:|--:|
| Made, % of capacity | 61 | **8** |
| A refusal: typical, slowest 1%, s | 0.06, 2.1 | **1.7, 13.9** |
| Requests not answered in 3 s | 3,155 | **295,047** |
| Level after the flood, s | 2.5 | 4.2 |
| Peak, MiB, of a budget of 768 | 697 | 532 |

So the swarm keeps within its memory and is soon level. **At five times it did not refuse quickly.** That is far worse than before, and we have not separated the build from the machine.

## A homecoming's calls

The new tail redrew a test in which three of five hubs die as a homecoming is called. Rival leaders then made four calls in a few seconds, and the returning depots gave up at the fourth and sent runs.
That happened in 1 of 16 worlds before the change, and 2 after. Only a call that has got a depot's bundle now counts against it, and none of 24 fails.
