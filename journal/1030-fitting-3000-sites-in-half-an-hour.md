# Fitting 3,000 sites in half an hour

2027-01-10

**Status:** in use. It follows [journal 884](884-a-benchmark-of-a-fleet.md), and [the run itself](1071-a-fleet-of-3000-sites.md) has its own entry.

**Summary:** `bench fleet` would have spent a run's whole budget on its import, and ended with nothing at the first site that failed. It now sets up 30 million documents in about two minutes, goes on through failures, and ends by a deadline with the table. By reckoning, the full size fits 45 machines of eight cores, 32 GB of memory and 16 GB of free disk.

## The first epoch

`tideline init` took 25 s for each million documents, on one core, and 130 empty disks would then each have fetched 3 GB.

| Option | Cost at 30 million | Verdict |
|---|---|---|
| Import on one machine, and pass it along a chain, as the main benchmark does | 13 minutes, and then about 140 s of every machine, by the 55 s that 1.2 GB took | A second step for the operator |
| Each machine imports for itself | 13 minutes of every machine | |
| **Each machine folds the same documents in shards, on all its cores** | 86 and 92 s on four busy cores | Chosen. Equal input gives an equal epoch, and the machines compare their hashes |

Parsing the documents was a third of the profile, so their entries are made from one pattern. A machine's full nodes share the packs and the index by hard links.

**A copy of a folder with one member takes itself for the whole swarm,** and keeps its snapshot twice. Six nodes wrote about 16 GB so, and the first swap took 35 s. The first epoch now has two voters.

## What a machine needs

These are one store's processor seconds for a twentieth of the fleet, on a busy machine. We took off 0.3 to 0.6 s that the swarm's age costs at any size, and multiplied up.

| | Measured, s | At full size, s |
|---|--:|--:|
| To take in an hour of those that stay | 0.3 to 0.7 | 6 to 14 |
| To fold it | 1.6 | 20 |
| To make the difference of the outage; to apply it | 0.6; 1.1 | 6; 16 |
| To take in the backlogs | 0.4 | 8 |

Live changes of 3,000 writers, 9,000 a second, took 15% of a core in `bench busy`. Sixty-four ships under their load took 2 cores and 3.8 GB, and the benchmark 0.4 of a core.
A machine's disk has 3.1 GB that is shared, and by the same reckoning up to 2.6 GB for each full node.

## What was too kind

| Before | Now |
|---|---|
| The heal came just after a compaction | Half an hour after one |
| A played hour was written in key order, 500 edits to a change, so numbers and times cost nothing to send | In the order of time, 100 to a change |
| A backlog had some 20 changes, and so did not travel as a long one does | It has about 1,400. A real one has 32,000 |
| Nodes had every core and a budget of 6 GB | A depot has one core and 768 MiB, and a hub twice that. They borrow cores while hours are played |
| Nothing was read under the load | Each write is read back |

It is still kind in that no document has been edited before the outage, and a played hour writes only each field's last value. Ships share their cores, which is unkind.

## Failures

A site that dies, a step that is late and a lost machine are noted, and the rest go on. We killed a ship and one machine of three, and got the table and the audit of the rest. An audit that has not read every document twice fails.

Our one try with 300 ships had a deadline of five minutes, on a machine with a load of 240. Set-up overran, the later steps got no time, and **the return was not measured.** So before the large run, the most that had ended well was 69 sites.

Two faults were found by reading. Sites were dealt so that, on any multiple of three machines, all that return were on a third of them. And the links took any UDP port, which a firewall may not let in.
