# History and the relay, tested from outside

2027-01-10

**Status:** done once, from `a926d9cc` to `3a50b8a3`. Two of the runs under random faults came after the fix, and two more [after the last change](#after-the-last-change).

**Summary:** a tester who wrote none of it played some 20 scripts on 3 to 10 real nodes. No record was lost while a sound disk had it, none was altered, and no answer claimed to be complete and was not.
One fault was found and fixed: a leaf with urgent prefixes never vouched for any other history. The changes to the relay, the overlay and the search for dropped values gave no wrong read, and no node's memory ran away.
A depot on a thin link had not caught up 150 s after a flood of writes, before those changes or after.

The scripts used `lab/bugs/testdata/lib`, on eight cores of a busy machine. Most ran once, and they are not kept.

## The method

Each write had an actor of its own. Readers at every kind of node kept each answer with its times. Afterwards, each acknowledged write that lay within its maker's times had to be in that answer, and each record had to read the same in all.
At the end all had to be there, but for those whose maker's disk had been wiped before `?copies=2` or `status --wait` covered them.

## What did not hold

| What a user saw | Cause | What was done |
|---|---|---|
| A leaf with `--urgent a/` recorded a history of `k/`, and stayed under `silent` and `waiting_for` for ever | Its lane is not told of that history, and a report named only those that both stores had | Fixed: `TestALeafVouchesForAHistoryOutsideItsUrgentPrefixes` |
| A partial leaf with none of a history's keys stays under both too | It is not told either | The manual says so |
| Two `HSET`s of a key in one `MULTI` left one record. A zone's write through a leaf on 0.4.0 has no `node` | By design | Likewise |
| 0.4.0 refused a partial leaf's folder with `malformed bytes`, while the swarm was still in format 10 | The new release writes a longer head for its extract | The changelog says so. Depots, and a leaf with every key, went back |
| `bench fleet` had come to exit 0 if a site was late | Found by reading | Fixed: `TestARunWithALateSiteHasFailed` |

## What held

| Promise | What was tried |
|---|---|
| [A record is as durable as its write, and an answer claims no more than it has](../docs/history.md) | Four runs of about 110 s, on five depots and three kinds of leaf: 50 kills, pauses, cuts, outages with homecomings, wipes and restores. 16,189 writes and 3,960 answers, which made 879,188 claims |
| Damage, with both keepers down | The log's mirror and either or both spool files were flipped or deleted, as were the overlay and the folder of files. An old disk was put back. Only the last two lost records, and the times then left those out |
| Lost keepers | Both lost all their segments. The times narrowed, `files_lost` rose, a backup brought back its part, and the rest were given up |
| Full disks | 180 writes got 507, and none had a record. All 443 others had one, through kills while the disk was full |
| Backups | 17 at depots under load lacked nothing. A swarm that was refounded from one had every record that it claimed |
| Every way of writing | HTTP, Redis, batches, imports, retries, restores, repeats and refusals, in a zone and through leaves. Five kinds of token and a share on each route. 12,000 records of a key in pages, and 117 of 900 kB |
| Erasure and `keep` | With a keeper, a depot and three leaves away, and then an old backup restored. No disk or new backup kept the text, and later records stayed. With no epoch, the logs were rid of it within 310 s |
| Clocks | A depot and a ship restarted at sea in 1970, 30 s slow, and after being 600 s fast |
| Beside 0.4.0 | A declaration gets 409 until every depot is upgraded. Old leaves are `silent`, and complete from their upgrade |
| Reads of kept runs | Five of seven depots returned with the same busy keys. Gets and scans matched the sums that were sent, after a restart and a fold too. A build with coverage showed that [the keys were spelt out](../internal/storage/overlay/kept_shared.go), though only in the third workload that was tried |
| Dropped values | A stayer was killed, paused or cut off once a shard was folded. In four runs, all of over 18,000 raced values each were shown or listed. Every tally that was looked at matched, but only one search in 31 used what was gathered at the draft |
| A swamped node | Four of six depots took 250 ms over each batch and had a tail of 128 kB, by a patched build, and stopped their streams 21 times under faults. All 184 claims, 279 files and 1,053 records were right, and they were level 91 s after the load |
| Memory | 170 MB of edits passed a neighbour at 1 Mbit/s, and one that ran a tenth of the time. At `--memory 192MiB` the writers stayed at 180 to 280 MiB, and peaked at 409. At `9b7a0f44`, with no history, it was 160 to 180, and 276 |
| Starting again for timer slack | `SIGTERM`, `SIGHUP`, `nohup`, a link, a deleted program and the watchdog's socket. If the file is replaced before the second start, the new program runs |

## After the last change

The script of random faults ran twice more at `1dee0cdf`, with new seeds. Its 41 faults, 9,245 writes and 2,343 answers showed no breach.
One run wiped or restored five disks, some without waiting for their copies. It ended with `files_lost` for three segments, and lacked no record that `?copies=2` or `status --wait` had covered.

## What surprised, and stands

- **That thin depot took in over 30 MB, where the net effect was under 3,** and was still behind 150 s after the last write. So it was at `9b7a0f44`. There was no epoch, and the edits were in batches of 41. One line of its log had 15 MB of runs. The cause was not found.
- **Meanwhile its records stayed on its own disk,** though its writes left and its uplink was idle. Files wait while a node is `rejoining`. They were counted as unshared, and no answer claimed them.
- In the first of those runs writes nearly stopped for a minute, while the machine's load was 250. They did not in the second, at 65.
- One batch whose records had 55 MB took its node to 884 MiB.
- A depot with 8 kB free refused recorded writes, and had no alarm.

## Wrong guesses

Three breaches were the scripts' own. Depots that were in touch had simply overwritten one another, conflicts had moved to a list between a scan and a get, and an audit stopped at a claim that was in doubt. Each script was mended and run again.

## Not covered

Power cuts, a real systemd, the console, the clients but through the command, budgets, and anything that takes a day.
A script with ten depots and busy keys failed to reproduce [the stayers whose tallies differed on 600 nodes](1070-the-return-on-600-nodes-after-the-collapse.md).
