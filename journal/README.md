# The journal

This is the record of how Tideline came to be as it is. Each entry gives a problem, the options with their numbers, and what went wrong. Wrong guesses and reversed decisions are left in.
Every entry opens with its status and a summary. Its figures are from the day of writing, often from one run on a busy machine; [the results page](../docs/results.md) has the present ones.

Tideline was designed twice. The first design (entries 1 to 51, 54, 59 and 60, up to commit `d43f095`) was fast and right while each depot kept to its own keys. When depots competed for keys it lost acknowledged claims,
and some returns took minutes. The second design replaced its merge and its bulk transfer. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the result, and is the best thing to read first.

## The twelve key decisions

Where a losing option was built, the commit that holds it is named. The others lost on paper, which is weaker evidence.

1. **Only the net change travels** ([entry 1](01-the-job.md)). When 200 depots return after three hours, sending each the whole snapshot would take 6 minutes, and sending the missed history 10.
   The links can carry the net change in 7 to 27 s, though a whole return takes longer. So every node must be able to build each epoch for itself, and a change must mean the same on every epoch.

2. **Every change is stored when it arrives, and what shows is derived** ([entry 65](65-the-merge.md)). Plain edits merge as a CRDT. Conditional writes are replayed as small transactions, in one agreed order.
   The first merge (`d43f095`) held changes back behind a timer instead. It lost claims, and once kept an unrelated write waiting for 38 s, where this one takes 0.1.

3. **A value that loses a race stays with its own depot** ([entry 66](66-beaten-values-go-home.md)). Keeping every beaten value on every depot made a backlog of 221 MB in a prototype, of which 43 MB mattered.
   Letting a fold drop them would send the fewest bytes, but could lose a write. So the depot that wrote a value lists it first, and then withdraws it.
   It does so only once an epoch holds the winner ([entry 112](112-two-faults-in-withdrawing.md)), and a returning depot can withdraw many values with one change ([entry 113](113-one-change-withdraws-a-backlog.md)).

4. **Every node folds for itself, and Paxos chooses the hash** ([entry 8](08-agreement.md)). No snapshot crosses a link in a normal compaction: at 600 voters, agreeing on an epoch cost each depot 183 KB in simulation.
   Voting on the cut and not the hash would let one faulty fold fork the swarm.

5. **The overlay is a log-structured tree of our own** ([entry 3](03-overlay-engine.md)). It takes 1.24 µs for a change, against 3.19 for Pebble (`f74142b`), and is ready to swap epochs in 0.2 ms, against 1.4 s or more.
   What decided it is that each layer knows which changes it holds.

6. **A snapshot keeps what changes apart from what does not** (entries [4](04-snapshot-layout.md) and [71](71-cells.md)). Short values lie apart from long ones, and edited fields apart from both.
   Rebuilding 4 GB after three hours away took 33 s of a core in the first layout (`4fd42a3`), 6.3 s in the second, and about 3 s with edited fields apart.
   A rebuild now also stores only what differs in each changed part, and so writes a third as many bytes ([entry 110](110-patches.md)).

7. **A difference needs no tombstones** ([entry 5](05-difference-without-tombstones.md)). A fold stamps its epoch's number on what it changes, and on the survivor next to what it removes.
   So a node can serve the difference from an epoch of any age, keeping only the newest snapshot. Keeping old snapshots to compare would cost gigabytes for each.

8. **Live changes follow a tree for each writer, and bulk data comes from all neighbours at once** ([entry 75](75-one-scheduler.md)). Flooding would need seven times the uplink.
   With one source for each piece (`d43f095`), a backlog of 10 MB reached 40 simulated nodes in 40 s. Now it takes 9.

9. **Links are TLS over TCP, with BBR** ([entry 10](10-transport.md)). With 1% loss and a 60 ms round trip, one connection carried 91 Mbit/s with BBR, 1.7 with Linux's default, and 2.6 with QUIC.
   BBR can underrate a link after a burst, so a node that is told its uplink's speed restarts it regularly ([entry 101](101-what-holds-a-hub-back.md)).

10. **A depot that can only dial out is a full member** ([entry 80](80-hubs-and-dial-only-depots.md)). With 3 reachable nodes among 40, the first design (`d43f095`) left 11 to 15 depots with no neighbour.
    Now any node that can be dialled becomes a hub, and nobody is turned away.

11. **A write is in two files before it is acknowledged** ([entry 52](52-two-copies-and-an-inventory.md)). With one (`d43f095`), a single bad block cost an offline depot 2,701 of its 3,000 writes. Now it costs none.
    The price is that a lone client's writes are a quarter slower.

12. **The promises are checked three ways, and two of them know nothing of the code.** A simulator crashes whole replicas at every step ([entry 13](13-bugs-found-by-simulation.md)). A model of the documented rules judges their answers ([entry 65](65-the-merge.md)).
    And a black-box check records what real nodes tell their clients under faults ([entry 14](14-black-box-check.md)). Each has found wrong answers that the others had missed.

## Words for the measurements

| | |
|---|---|
| the main job | A third of 600 depots return at once, after three hours and three compactions, with 3 million documents and 30,000 writes a second. All must agree within 60 s |
| `freight` | The usual workload. Each depot edits small fields of its own 5,000 documents, and 1% of its writes go to other depots' |
| `scatter` | The hard workload: the same edits, but any depot writes any key |
| `contend` | Depots compete for shared keys with conditional writes |
| `large`, `churn`, `hotfield` | Large documents that barely compress; many creates and deletes; and one field that every depot writes |
| `leo` | A low-orbit satellite link: 100 Mbit/s down and 15 up, a round trip of 90 ms, and 1% loss |
| `geo` | A geostationary link: 20 Mbit/s down and 3 up, a round trip of 1,260 ms, and 1% loss |
| net change | The last value of everything that changed during an outage, compressed. It is the least that must be sent |
| floor | The time that the links need to carry the net change. No design can beat it, so times are often given as a multiple of it |
| bar | A figure that we aimed at for one part, such as 10 s for a fold |
| guard | A bound that must hold during the main job: no write lost, doubled or refused; 99.9% of requests answered in 50 ms; writers paused under 5 ms by a swap; and 99% of writes visible elsewhere in 5 s |
| p99, p99.9 | The wait that 99%, or 99.9%, of requests stayed under |

[The journal's words](words.md) explains the rest, and those that have since been renamed.

## All entries

Some numbers were never used.

### The first design

| | Entry | About | Status |
|--:|---|---|---|
| 1 | [The job, the target, and why 60 s depends on bandwidth](01-the-job.md) | the target, and why only the net change may travel | in use |
| 2 | [Merging without history: lives, tallies and claims](02-merge.md) | the first rules for concurrent writes | replaced by 65 |
| 3 | [An overlay engine of our own](03-overlay-engine.md) | why not Pebble | in use |
| 4 | [The snapshot's layout](04-snapshot-layout.md) | folding 4 GB on one core | in use |
| 5 | [A difference without tombstones](05-difference-without-tombstones.md) | fetching only what changed, from an epoch of any age | in use |
| 6 | [Naming documents on the wire](06-naming-documents-on-the-wire.md) | from a hundred bytes a change toward six | in use |
| 7 | [Live sync: trees for changes, a torrent for backlogs](07-live-sync.md) | a broadcast tree for each writer | partly replaced by 75 |
| 8 | [Agreeing on the next epoch](08-agreement.md) | Paxos as gossip, among disks that may have been rolled back | in use |
| 9 | [Finding the swarm](09-finding-the-swarm.md) | eight neighbours, and knowing of a majority without clocks | in use |
| 10 | [The transport, and the loop that it feeds](10-transport.md) | TLS over TCP with BBR, and certificates that never expire | partly reversed by 30 |
| 11 | [The fetch storm](11-the-fetch-storm.md) | 200 depots that want the same epoch at once | replaced by 75 |
| 12 | [Watches: one ring, a few marks, and a pause that grows](12-watch.md) | telling clients what changed, with no silent gap | in use |
| 13 | [Bugs found by simulation](13-bugs-found-by-simulation.md) | each with its seed and its fix | a record |
| 14 | [Checking the promises from outside](14-black-box-check.md) | a check written from the documents alone | in use |
| 15 | [Standing in for 599 depots](15-standing-in-for-the-swarm.md) | measuring one full-size node on one machine | replaced by 62 |
| 16 | [Keeping busy documents decoded](16-the-write-path.md) | a write must read what it replaces | partly reversed by 107 |
| 17 | [Where one core goes](17-one-core-under-load.md) | what only a full-size profile showed | a record |
| 18 | [The console and the metrics](18-console.md) | counting conflicts without slowing a node | in use |
| 19 | [The Redis protocol: a borrowed parser, and writes that see](19-redis.md) | a borrowed parser, and replies that say what a write found | in use |
| 20 | [A lost majority: a new swarm that descends from the old](20-a-lost-majority.md) | what to do when most voters are gone for good | in use |
| 21 | [Holding back changes that outrun what they were built on](21-holding-back.md) | the gate, which made a change wait for its causes | reversed by 65 |
| 22 | [On real machines](22-on-real-machines.md) | the first runs at full data and rate | a record |
| 23 | [A backlog of any size](23-long-runs.md) | sending a huge offline import in bounded memory | in use |
| 24 | [Letting a client's write overtake a long run](24-writes-that-overtake.md) | the lock behind slow writes during a rejoin | in use |
| 25 | [Mending the log](25-mending-the-log.md) | parity, so that a flipped bit costs no write | in use |
| 26 | [Writes that outlive what they built on](26-orphans.md) | edits whose document's creation was lost | replaced by 65 |
| 27 | [Reading it afresh](27-reading-it-afresh.md) | requests that got no answer, and other finds | a record |
| 28 | [Packing runs](28-packing-runs.md) | a backlog in half the bytes | in use |
| 29 | [A cheaper rebuild](29-a-cheaper-rebuild.md) | four small savings in rebuilding a snapshot | partly replaced by 71 |
| 30 | [Waits on a crowded core, and documents that everyone writes](30-waits-on-one-core.md) | lower priority for background jobs | partly replaced by 65 |
| 31 | [Three corners that gave wrong answers](31-corners.md) | retries that counted twice, and a proof about concurrent sets | replaced by 65 |
| 32 | [Who gets the uplink in a storm](32-who-gets-the-uplink.md) | snapshots before backlogs | partly replaced by 75 |
| 33 | [Pruning what a writer deleted](33-pruning.md) | what a depot created and deleted while away need not travel | in use |
| 34 | [A third check from outside](34-a-third-outside-check.md) | more cases for the black-box check | a record |
| 35 | [Giving up on evidence, not on time](35-giving-up-on-evidence.md) | why no length of wait was right | replaced by 65 |
| 36 | [A pool of one](36-a-pool-of-one.md) | an increment that lost its writer's name | replaced by 65 |
| 38 | [Sharing out the scanning](38-sharing-the-scanning.md) | why depots that had stayed in touch were the slowest | replaced by 75 |
| 39 | [Taking in a backlog](39-taking-in-a-backlog.md) | storing 2.7 million changed fields sooner | partly reversed by 74 |
| 40 | [A core with nothing to spare](40-a-core-with-nothing-to-spare.md) | why a fetch should not outrun its rebuild | partly reversed by 82 |
| 41 | [Returns, seen from outside](41-returns-seen-from-outside.md) | scripted outages for the black-box check | a record |
| 42 | [Pieces in a pipeline](42-pieces-in-a-pipeline.md) | why fairness kept a large backlog from spreading | replaced by 75 |
| 43 | [Concurrent discards](43-concurrent-discards.md) | discarded increments that came back | replaced by 65 |
| 44 | [A fetch that is overtaken](44-a-fetch-that-is-overtaken.md) | three tries at letting a slow link finish | partly replaced by 75 |
| 45 | [First things first, on one core](45-first-things-first.md) | ranking four kinds of work, and why clients still waited | partly reversed by 74 |
| 46 | [A fetch on a long path](46-a-long-path.md) | where the time goes with a round trip of 1.26 s | partly replaced by 75 and 101 |
| 47 | [Passing a run on as it comes](47-passing-a-run-on.md) | forwarding a backlog before it is whole | replaced by 75 |
| 48 | [What grows](48-what-grows.md) | differences and memory level off, but the list of writers does not | a record |
| 49 | [A number as one symbol](49-a-number-as-one-symbol.md) | quicker unpacking of backlogs | in use |
| 50 | [Heavy and distant returns, seen from outside](50-heavy-and-distant-returns.md) | the black-box check with large backlogs and long paths | a record |
| 51 | [Joining in a storm, and two more seeds](51-joining-in-a-storm.md) | a rule that we loosened, and should not have | partly reversed by 55 |
| 54 | [Results of the first design: a swarm on separate machines](54-first-results-on-vms.md) | up to 1,000 real nodes, on friendly traffic | a record |
| 59 | [Results of the first design: one depot at full size](59-first-results-one-depot.md) | what 3 million documents cost one core | a record |
| 60 | [Results of the first design: 600 depots, simulated](60-first-results-simulated.md) | the protocols at the target's number of depots | a record |

### The second design

| | Entry | About | Status |
|--:|---|---|---|
| 52 | [Two copies of every write, and a list of every file](52-two-copies-and-an-inventory.md) | damage to any one file costs no write | in use |
| 53 | [A hole in a writer's changes](53-a-hole-in-a-writer.md) | what happens when both copies are gone | in use |
| 55 | [Who may answer, and who counts](55-who-may-answer-and-who-counts.md) | empty disks, removed depots and stalled compactions | in use |
| 56 | [An agreed time for each epoch](56-an-agreed-time.md) | a time that no single wrong clock can move | in use |
| 57 | [When to compact, and what a slow fold may cost](57-when-to-compact.md) | compacting as a storm begins | narrowed by 79 |
| 58 | [Upgrading one depot at a time](58-upgrades.md) | agreeing on when a new format starts | in use |
| 62 | [One rig for size, hard traffic and faults](62-one-rig.md) | the present benchmark | in use |
| 65 | [The merge, told whole](65-the-merge.md) | the present rules for concurrent writes | corrected by 67, 97 and 100 |
| 66 | [Beaten values go home](66-beaten-values-go-home.md) | a value that lost is kept by its own depot alone | narrowed by 112, extended by 113 |
| 67 | [A long tail of wrong answers in the new merge](67-a-long-tail-of-wrong-answers.md) | what random histories found in the second merge | a record, partly reversed by 97 and 100 |
| 68 | [Faults that one history in a thousand finds](68-faults-one-in-a-thousand.md) | seven rare faults outside the merge | partly reversed by 106 |
| 69 | [Naming what a value replaces, in one byte](69-naming-what-a-value-replaces.md) | making live changes smaller again | in use |
| 70 | [Deleted keys, and scans that starved a node](70-dead-keys-and-scans.md) | a node with no quorum must stay fast | in use |
| 71 | [Edited fields as cells](71-cells.md) | rebuilding only the fields that changed | in use |
| 72 | [Long values stored as phrases](72-phrases-on-disk.md) | a snapshot two fifths smaller | in use |
| 73 | [One memory budget](73-one-memory-budget.md) | sizing every buffer from the machine | in use |
| 74 | [Deferred flushes, measured and deleted](74-deferred-flushes.md) | a heuristic that did not earn its place | a record |
| 75 | [Live sync and the rejoin, told whole: one scheduler for bulk data](75-one-scheduler.md) | how changes, backlogs and snapshots travel now | in use |
| 76 | [What a claim costs](76-what-a-claim-costs.md) | reading and judging keys that depots compete for | in use |
| 78 | [What a returning depot spends its core on](78-a-returning-core.md) | from 55 s to 33, by making other work wait | in use |
| 79 | [A compaction that comes too late](79-a-compaction-that-comes-too-late.md) | when not to compact in a storm | in use |
| 80 | [Hubs, and depots that can only dial out](80-hubs-and-dial-only-depots.md) | depots behind NAT | in use |
| 81 | [Fetching over the link that is already there](81-fewer-round-trips.md) | a small rejoin in 5.6 round trips, from 9.6 | in use |
| 82 | [Two heuristics of the network, measured alone](82-two-heuristics-measured.md) | two more that did not earn their place | a record |
| 83 | [Counting each day's traffic](83-counting-traffic.md) | bytes a day, for metered links | in use |
| 84 | [Indexes and the change feed](84-indexes-and-the-change-feed.md) | local tables that a write never waits for | amended by 109 and 111 |
| 85 | [Copies, sessions and tokens for the whole swarm](85-copies-sessions-and-tokens.md) | waiting for a second depot, and tokens that need no file | in use |
| 86 | [Where superseded values are kept](86-superseded-values.md) | keeping and finding the values that lost | amended by 109 |
| 93 | [The second check from outside](93-the-second-check.md) | every promise checked again, with real power cuts | a record |
| 94 | [A review of the replaced tests](94-a-review-of-the-replaced-tests.md) | checking that no test became weaker | a record |
| 95 | [A fair comparison](95-a-fair-comparison.md) | five systems on imitation satellite links | a record |
| 96 | [Where the time goes on a long path](96-where-a-long-path-goes.md) | round trips and bytes on a geostationary link | in use |
| 97 | [A batch, and a creation that loses](97-a-batch-and-a-creation-that-loses.md) | the last way in which a batch could lose in part | in use |
| 98 | [The long tail again, and a hole in the simulator](98-the-long-tail-again.md) | the last failing seeds, and what planted bugs showed about the checks | a record |
| 100 | [What expiry may take](100-what-expiry-may-take.md) | a write that raced a deadline is listed; clocks of depots that are alone | in use |
| 101 | [What holds a hub back](101-what-holds-a-hub-back.md) | BBR's estimate after a burst, and encoding on all of a hub's cores | in use |
| 102 | [A long path, again](102-a-long-path-again.md) | two round trips saved, and why `geo` still takes 55 s | in use |
| 103 | [The memory of an oversized document](103-oversized-documents.md) | what a merge past the size limit costs, and its alarm | in use |
| 104 | [A backlog of a million claims](104-a-backlog-of-claims.md) | fewer bytes and less judging when depots return to contested keys | in use |
| 106 | [A repeat after the keys are lost](106-a-repeat-after-the-keys-are-lost.md) | refusing possible repeats after damage, and three faults in alarms | in use |
| 107 | [Where a slow request waits](107-where-a-slow-request-waits.md) | cheaper collections, short turns on the core, and writes that overtake batches | in use |
| 109 | [Local tables on a full or damaged disk](109-local-tables-on-a-bad-disk.md) | feeds on a full disk, and superseded values in two files | in use |
| 110 | [A rebuild writes patches](110-patches.md) | 204 MB written where there were 636 | in use |
| 111 | [A slow index, and a slow digest](111-a-slow-index-and-a-slow-digest.md) | an index in a minute, and what it costs a return | in use |
| 112 | [Two faults in withdrawing a beaten value](112-two-faults-in-withdrawing.md) | a field with no value, and a value in no list | fixed |
| 113 | [One change withdraws a backlog's beaten values](113-one-change-withdraws-a-backlog.md) | sifts, and what listing a value costs | in use |
| 114 | [Runs become tables](114-runs-become-tables.md) | taking in long backlogs without the memtable | in use |
| 115 | [Where the time goes on `scatter`](115-where-scatter-goes.md) | every run with shared keys, and why they miss the target | a record |
| 116 | [Where the bytes and the processor go on 600 nodes](116-where-the-bytes-go-on-600-nodes.md) | why 600 nodes moved three times what 30 did | a record |
| 117 | [Naming a run's keys by their places](117-naming-keys-by-place.md) | a backlog of random keys, half the size | in use |
| 118 | [Staying with a source through a storm](118-staying-with-a-source.md) | fewer moves of live sync from link to link | in use |
| 119 | [The scheduler's rules, each measured alone](119-the-schedulers-rules-alone.md) | nine rules switched off in turn | a record |
| 120 | [The baseline](120-the-baseline.md) | the first design under every workload and outage | a record |
| 122 | [The third check from outside](122-the-third-check.md) | every promise checked on slow links, behind hubs and under overload | a record |

## Bugs that are fixed

Each has an entry that says how it showed, its cause, the fix, what that cost, and its test. [The README](../README.md#known-issues) lists the open ones.

<!-- bugs: go test ./lab/bugs -update -->
<!-- end of bugs -->
