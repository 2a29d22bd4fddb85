# Homecomings, saved verdicts and resumed transfers, from outside

2027-01-10

**Status:** a record, of `525868cd`. Nothing was changed because of it, and its scripts were not kept.

**Summary:** we struck at 57 returns on real nodes, at each step of a homecoming, and damaged the files that a restart goes on from. We found no lost write, fork, double grant or stopped compaction.
Two things are slower than one would expect: a returner's list is refused elsewhere for a minute, and a fetch of a few ranges hardly uses its tail. The swarms were small, and much is [not covered](#not-covered).

## The promises, and how each was checked

The nodes ran in the namespaces of `lab/bugs/testdata/lib`, on three cores of a machine whose load was about 100 to 200. Clients kept a record of what they sent and got.

| Promise | Check |
|---|---|
| No acknowledged write is lost, or counts twice | Each client's batch put a new key, and raised its own count and a total. At the end each count equalled that client's keys, and lay between what was acknowledged and what was sent |
| A value that loses is listed | Each returner and one stayer wrote each of the same fields, before and after the parent. Every value had to show, be a conflict, or be in its depot's list, read at a node picked at random |
| Own writes show, and a batch is whole | A read after each write had that client's count, and a total that was the sum of the counts |
| One claim stands, and the others are listed | Both sides claimed the same keys. Nothing else might be in the quarantine |
| One successor | No two nodes' chains ever had two hashes for one number |
| A rejoining node keeps serving | Refusals and the slowest answer were counted |
| Convergence in 60 s, and compaction goes on | One digest and epoch, first without the victims and then with them; and further epochs |
| A dropped value is on four disks | Its depot and two folders were wiped at the commit |
| Damage to `claims/` or `partial` costs only time | Below |

## Homecomings

There were 9 or 18 depots on 3 Mbit/s up and 6 down, of which 3 to 6 returned, with `--homecoming-rows 100`. A line in a log set off the fault: the call, a hand-in, the draft, a shard's fold, the join, its confirmation, a fetch, an announcement, an absentee's vote or the commit.
The victims were the leader, the node that logged it, folders, returners, or up to eight stayers. There were 13 kills, 14 pauses, 8 cuts, 15 wipes and 7 full disks.

| Swarm | Returns | Longest to converge without the victims, s |
|---|--:|--:|
| 9 depots | 8 | 9.0 |
| … with 40,000 fields in each backlog | 4 | 20.6 |
| … founded by `507aa630`: two returns with four depots on it, then an upgrade and format 11 | 5 | 9.4 |
| … with four clocks out by 20 to 400 s | 5 | 13.2 |
| … with shards whose folds take up to 4 s longer | 10 | 6.5 |
| … returning into a slow ordinary fold, as it is shared out or announced | 8 | 15.7 |
| … with disks that fill | 7 | 2.2 |
| … with three disks wiped at the commit | 3 | 0.1 |
| 18 depots | 10 | 7.9 |

Three of the 60 had no fault, and three were not audited. The victims were level within 6 s of coming back. About a million racing values were traced. No client was refused, and each answer of over 3 s came in a return in which a node was paused.
Slow folds came from a build with a sleep in the fold, and the product's own limits.

## Saved verdicts

At the least `--memory` a lasting save needs about 70,000 claims. So all but one swarm ran a build whose memtable and replay were a sixteenth or a sixty-fourth of their size.

- **Damage.** A depot with no quorum took 13,500 conditional batches. Its `claims/` was flipped, zeroed, rolled back, replaced by another depot's, and cut short or removed while it ran: eleven faults, with plain kills. After each, 200 held keys were claimed again, and every key was read. None was granted twice, and all five nodes then folded one epoch.
  Three requests got 500, as [documented](861-saving-the-verdicts.md). One damage cost two, which were in flight together.
- **Against judging afresh.** Nine restarts from a save gave the same digest and count of entries as with the folder taken away. They followed spent claims, a rival's backlog, and a spell on `507aa630`. Six more had no lasting save, and so showed nothing.
- **The real build,** with 10,700 batches of 30 keys, restarted in 1.4 to 7.1 s, against 8.3 to 23.6 without the folder. Our last check of that swarm was wrong: the rival had released one key of a batch, and we took that for a torn batch. The 433 that it named are as many as had been so released, and were not checked again.

## Resumed transfers, and carrying

Four depots on 400 kbit/s down and 200 up each had 2 MB to fetch and 800 kB to hand in, through nine outages. Most were kills, some had an epoch, and `partial` was flipped, zeroed, cut short or rolled back. Two of them had neighbours on `507aa630`.
None was stranded, and nothing was lost. The swarms converged 49 and 78 s after the last outage. We did not work out how much of that the links needed. An old `partial` that was put back afterwards did no harm that we could see.

One run of `bench rejoin`, of 12 depots with `together,kill,flap,clocks`, had a clean audit. Three nodes carried runs across their swap.

## What was slower than expected

- **After a storm, other nodes refuse a returner's list for about a minute.** Among 18 depots it took 52 to 60 s, with or without a fault, and `67331475` does the same. The owner answered at once, and among nine depots we saw at most 12 s of it.
  By our reading, the owner's [word](../docs/formats/lapsed.md#in-a-homecoming) is upkeep, which waits for `stormLasts`, and for up to ten minutes on a node that stays rushed. Once, on saturated cores, three lists were still refused after about two minutes, and we did not follow that swarm to the end. Two repeats of it had every value within 90 s.
  To give the word at once would change the simulator's histories, so we left it.
- **A fetch of a few ranges hardly uses its tail.** Two depots that fold slowly fetched 17 epochs, under claims, deadlines, deletes, wrong clocks and kills, and 11 of those with a zone. Only 13 pieces came lean, in 8 of the 34 fetches, and none failed. The first swarm of the three converged, but a bug in our script ended its audit. Differences of 3.2 MB were no smaller with them.
  By our reading, `askBlind` begins ranges before the manifest has come, and those are full. On 600 nodes, compare `by_tail` with the count of ranges.
- **Beside `507aa630`, a full thin link is still taken for a narrow path,** as [expected](872-finding-the-rate.md). One such fetch of 1.65 MB took 90 s, and its twin 39. In four more, this build took 37 to 42 s, and `67331475` 39 to 65.

## Not covered

- Homecomings of more than a few shards, or by the default rule; hubs, NAT, long paths and lossy links; an even split; a folder that gives a wrong answer.
- A lean piece that fails its check, and a full disk under one.
- A node that puts off live changes: none did.
- Outages of hours, a source that restarts in mid-transfer, and leaves.
- Power cuts, and disks that hang or are put back. Our kills left the kernel's cache whole.
