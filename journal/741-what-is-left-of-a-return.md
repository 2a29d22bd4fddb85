# What is left of a return on a depot's own keys

**Status:** a reading of [the last run on 600 nodes](653-600-nodes-again.md), with one small change. The target of 20 s for the last node is not met.

**Summary:** the median is set by the uplinks, and not by the cores as we had said. The last node is set by the slowest machine's rebuild. Neither processor time nor bytes were cut much.

## The median: the uplinks

| Seconds after the heal | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A stayer sent, kB/s of 1,875 | 1,562 | 1,683 | 1,752 | 1,745 | 1,780 | 1,734 | 1,808 | 1,740 | 1,713 | 756 |
| A returner | 560 | 1,612 | 859 | 344 | 1,190 | 1,548 | 1,692 | 1,684 | 1,698 | 781 |

The first node had everything at 19.5 s, just as the uplinks emptied. About 17 GB had crossed them, which takes 16 s. The runs, at 10.2 GB, are what the rig's sizes call for, so no copy was wasted.

| Option | Worth, by arithmetic | Why it was not built |
|---|--:|---|
| Returners pass runs on before their swap | 1 to 1.6 s | It needs a second kind of download in the relay, on cores that are 80% busy |
| Sift before the hand-in | about 1 s | The backlog would wait for the fetch again |
| Hold back changes made since the heal | about 1 s | It moves the benchmark's number, and makes no node current sooner |
| Differences as small as the floor counts them | about 1.3 s | We know of no such coding |

## The last: a slow machine's rebuild

The slowest returner took 55 s to rebuild, with 45% of a core. We reckon that its clients and its loop took 36 of those, which left 6 s for the rebuild. No order of work mends that, so **on such a machine the last node will still take about a minute.**

A rebuild takes 3.9 s of an ordinary core, and has no large part: 0.6 s to decompress, 0.6 for cells, 0.5 to hash, 0.4 to read, 0.3 to blank and 0.2 to write.
A stayer spends 1.6 s on scans for runs, 0.8 on packing them, 1.1 on differences, which it already makes only once, and 1.2 on taking in runs. We found no way to halve either.

## A late backlog

A backlog that was handed in waited until its taker had packed its share of the crowd's runs, about fifty. The slowest giver's comes just then. It now goes first: in a test, after at most 3 runs where it was 7.
We guess that this is why one depot's writes came last at 368 nodes, and have not shown it.

## Lists

A stayer's 17 MB about lists did not hold up the median. The uplinks carried little but live changes from 30 to 70 s, and then about 700 kB/s for 20 s. That is when withdrawals begin, a minute after the return, and [every depot gets a spare](265-spare-copies.md).
The run at `507aa630` ended before then. So the two figures do not compare, and we cut nothing.

## `scatter` on 15 nodes

[The one sender](670-one-sender.md) had seemed to slow this. These ran on four overloaded cores each, with clean audits.

    tideline-lab bench rejoin --workload scatter --depots 15 --scale 0.01 --link-scale 0.03 --moment 0.5 --margin 4s --unpinned

| Seconds: half, last | `507aa630` | With the inbox | … and lists at an eighth of their weight |
|---|---|---|---|
| Seed 74001 | 47.6, 49.2 | 45.3, **59.8;** again 47.4, 48.8 | 46.5, 49.1 |
| Seed 74002, `--condense` | 49.0, 50.5 | 48.6, 51.1 | |

In the slow run one node lacked a backlog for 12 s after the rest had caught up and begun to spread spares. We guessed that those took half of its source's uplink.
The lower weight made no difference in one run, and would slow a client's reading of a list during a return. So it stays at 0.25.

## A restart

A run that had come in part is still fetched again after a restart, and a node that restarts packs its own afresh. The receiver could save a *remnant's* pieces every 5 s, and the sender its packed run. Neither was built.
