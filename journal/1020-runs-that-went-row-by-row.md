# Runs that went row by row

2027-01-10

**Status:** in use. The cause is reproduced in a test. The cure has not yet run on 1,000 nodes, and which error set it off there is not known.

**Summary:** one failed table made a node apply all later runs through its memtable, and the mark outlasted an outage. [On 1,000 nodes](910-the-return-on-600-and-1000-nodes.md#freight-on-1000-nodes) that cost a third of the returning nodes 15 to 45 s.
A failure now counts only against its own runs, and what goes row by row is counted and logged. Two faults of the benchmark, and a minute in which lists were refused, are mended too.

## The cause

After an error from `Store.Ingest` the unpacker set `unfit`. Its comment said that this lasted until the queue had run empty. In fact only a job that *ended with one run in the queue* cleared it.
A node whose last job had two kept it for as long as no more runs came, which for a returning node is its whole outage. At its swap it has about a thousand [carried runs](852-carrying-runs.md) in the queue, and so no such job until the last.

| Guess | What the profiles say |
|---|---|
| The store declined the runs | No. It is hardly asked: 116 late nodes spent 4 s in `Store.Ingest` between them, and 315 s on unpacking. Half of the 40 that we looked at singly have no sample there |
| The first table after the swap failed | Unlikely. One late node was profiled through its swap. It has no sample in `Store.Ingest`, where to check one table's runs takes about 60 ms, or six samples |
| **The mark was set before the outage** | This fits both. The played half hour before the cut is the only time at which those nodes could have had it set |

The error was not logged. Two are ordinary under load: a live change overtakes a run while its table is written, or a run is one large batch, which is not in key order. Twelve real nodes that logged every such error met none, but [six swarms of 30](1021-three-builds-on-one-machine.md) met the second three times.
**`scatter` had it too.** Of the nodes that were profiled in [its return and collapse](910-the-return-on-600-and-1000-nodes.md#the-collapse), 12 of 66 returning nodes and 5 of 280 stayers unpacked for over a second, and hardly asked the store. They spent 5.8 s of 20 on that, where a returning node that made tables spent 1.5.
The two nodes that took 68 s [on 600](790-shared-keys-and-claims-on-600-nodes.md) looked the same from outside, with an early swap and then a busy core and idle links. They were not profiled, so that is only a guess.

## The cure

| Option | Rows that go one by one, of 200,000 in 40 runs |
|---|---|
| As it was | all, after an old failure or with one unfit run |
| Clear the mark when the queue is empty | none after an old failure, but still all with one unfit run (not built) |
| Give up only the runs of the table that failed | up to 32 runs for each unfit one (not built) |
| **The store names the run at fault, and the others are tried again** | **none; and 5,000, which is the unfit run** |

A run is given up after three failed tables, so a queue in which none is fit is read at most three times. An error that names no run, as from a full disk, gives up that table's runs at once.
The tests are in `relay/ingest_test.go`, and two of them fail with the old code.

**The next run can tell.** `tideline_sync_applied_run_bytes_total` divides runs into `table`, `failed`, `declined` and `too_few`, and the benchmark's report has those rows.
A node logs `could not make a table of some runs` with the error, and `has applied runs row by row` for each 512 kB, at most once in 5 s.

## The rest of a returning node's core

One prompt node used 14.3 s of its first 20. No part of what is left is large.

| | Seconds | |
|---|--:|---|
| rebuilding the epoch | 3.9 | [its limit](316-the-limits-of-a-fold-and-a-rebuild.md) |
| taking in runs | 1.7 | 0.6 to check them, 0.3 to spell out new documents, 0.7 to write and list the tables |
| live changes | 1.7 | |
| clients | 1.3 | |
| sockets and TLS | 1.0 | |
| choosing what to ask for | 0.9 | 0.3 of it looked up overdue requests that could not be moved |

That last look-up now follows the cheap tests, and asks for the same blocks. By the profile it saves up to 2%; we did not time it. **So a returner's processor time is not halved,** and a machine 2.5 times as slow will still be last.

## The benchmark

**A limit of 13.0 s for 31.7.** The depot that works out the stayers' net change waited for the result, or for the time to run out, in one `select`. When the audit had used up the time both were ready, and Go picks at random.
The result now wins, and no limit is printed if one side's figure is missing. `bench report` works it out afterwards.

**Six nodes audited, of 600.** All 196 that were level had read their 5,000 documents, but 190 then ran out of time on the lists, and all that they had found was thrown away. So were both auditors' traced documents.
Before that, the digests had used 41 s, and few had come. On idle nodes of full size they take up to 45 s, and the audit 50 more, where the default left 63 s for both. Now:

- every node that answers has its own documents' counters judged. Only the writers whose last mark *it* lacks are in doubt there, which is stricter than before;
- the traced documents are read before their lists, and are judged even if the auditor gets no further;
- once a node is left out, the digests come last;
- `--wind-up` is five minutes. A step that is done goes on at once, so only a sick swarm uses them.

## Lists that were refused after a storm

Other nodes refuse a depot's list of superseded values until it has said that it has those which a homecoming dropped. That word was upkeep, and so [waited a minute](930-homecomings-and-resumption-from-outside.md#what-was-slower-than-expected), or up to ten on a busy node.
It is one small write, and now waits only for the node to be current. Among 16 simulated depots it comes within 5 s of the swap. The price is that a custodian may stand in for a depot a minute sooner, while its core is still busy.
