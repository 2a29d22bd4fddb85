# The journal

This is the record of how Tideline came to be as it is. Each entry gives a problem, the options with their numbers, and what went wrong. Wrong guesses and reversed decisions are left in.
Every entry opens with its status and a summary. Its figures are from the day of writing, often from one run on a busy machine; [the results page](../docs/results.md) has the present ones.

Tideline was designed twice. The first design (entries 1 to 51, 54, 59 and 60, up to commit `d43f095`) was fast and right while each depot kept to its own keys. When depots competed for keys it lost acknowledged claims,
and some returns took minutes. The second design replaced its merge and its bulk transfer, and has since been pushed to 600 real nodes. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the result, and is the best thing to read first.

## The twelve key decisions

Where a losing option was built, the commit that holds it is named. The others lost on paper, which is weaker evidence.

1. **Only the net change travels** ([entry 1](01-the-job.md)). When 200 depots return after three hours, sending each the whole snapshot would take 6 minutes, and sending the missed history 10.
   The links can carry the net change in 7 to 27 s, though a whole return takes longer. So every node must be able to build each epoch for itself, and a change must mean the same on every epoch.
   A fold stamps its epoch's number on what it changes, so a node can serve the difference from an epoch of any age, with no tombstones and no old snapshots ([entry 5](05-difference-without-tombstones.md)).

2. **Every change is stored when it arrives, and what shows is derived** ([entry 65](65-the-merge.md)). Plain edits merge as a CRDT. Conditional writes are replayed as small transactions, in one agreed order.
   The first merge (`d43f095`) held changes back behind a timer instead. It lost claims, and once kept an unrelated write waiting for 38 s, where this one takes 0.1.
   A smaller merge [would end few bugs](146-a-smaller-merge.md), so the rules stayed, and [the judge of claims](730-the-flat-judge.md) was made three to five times as fast.

3. **A value that loses a race stays with its own depot** ([entry 66](66-beaten-values-go-home.md)). Keeping every beaten value on every depot made a backlog of 221 MB in a prototype, of which 43 MB mattered.
   Letting a fold drop them would send the fewest bytes, but could lose a write. So the depot that wrote a value lists it first, and then withdraws it.
   It does so only once an epoch holds the winner ([entry 112](112-two-faults-in-withdrawing.md)), and a returning depot can withdraw many values with one change ([entry 113](113-one-change-withdraws-a-backlog.md)).

4. **Every node folds for itself, and Paxos chooses the hash** ([entry 8](08-agreement.md)). No snapshot crosses a link in a normal compaction: at 600 voters, agreeing on an epoch cost each depot 183 KB in simulation.
   Voting on the cut and not the hash would let one faulty fold fork the swarm.

5. **The storage engine is our own.** The overlay takes 1.24 µs for a change, against 3.19 for Pebble (`f74142b`), and each of its layers knows which changes it holds ([entry 3](03-overlay-engine.md)).
   A snapshot keeps edited fields apart from the rest, so rebuilding 4 GB takes about 3 s of a core, where the first layout (`4fd42a3`) took 33 (entries [4](04-snapshot-layout.md) and [71](71-cells.md)).
   A write is in two files before it is acknowledged, since with one (`d43f095`) a single bad block cost an offline depot 2,701 of its 3,000 writes ([entry 52](52-two-copies-and-an-inventory.md)).

6. **Live changes follow a tree for each writer, and bulk data comes from all neighbours at once** ([entry 75](75-one-scheduler.md)). Flooding would need seven times the uplink.
   [One sender](670-one-sender.md) paces all bulk data, where there were seven, and [one table](660-one-plan-for-a-return.md) says what each stage of a return may send. [No transfer begins again](870-nothing-begins-again.md) after an outage or a restart.

7. **A large return is folded once, for everybody** ([entry 216](216-the-homecoming.md)). When 200 depots return and they write one another's keys, each of 600 nodes would take in 52 million rows.
   Instead a few nodes fold each range of keys, and all fetch the result. Among 60 depots that took 59 s, where sending the backlogs took 88 ([entry 305](305-the-homecoming-by-default.md)).

8. **A field that many depots write is kept as a table, with a row for each** ([entry 640](640-busy-documents.md)). Its history grows with the square of its writers until the next fold, and walking that for every request filled 600 cores.
   Sixty depots hid this, and later [hid two more faults](961-where-a-stayers-core-went.md). So a change is now judged [among 600 writers](641-one-node-under-live-traffic.md).
   A node that lags is [streamed what it lacks](1000-a-swarm-that-lags-everywhere.md), since short runs cost a scan each, and a swarm that went over to them never caught up.

9. **A final answer comes from one writer** ([entry 221](221-homes.md)). A claim is provisional until an epoch holds it. So the keys of a zone are written by one depot alone, which checks each condition itself.
   The merge is unchanged, and other nodes spent about 15 times less on such a write than on a claim.

10. **Links are TLS over TCP with BBR, and a depot need only dial out.** With 1% loss and a 60 ms round trip, one connection carried 91 Mbit/s with BBR, 1.7 with Linux's default, and 2.6 with QUIC ([entry 10](10-transport.md)).
    Any node that can be dialled becomes a hub. With 3 such nodes among 40, the first design (`d43f095`) left 11 to 15 depots with no neighbour ([entry 80](80-hubs-and-dial-only-depots.md)).

11. **A ship stays outside the mesh, and pulls the net change at its own pace** ([entry 270](270-leaves.md)). At a pace of a minute, that cut a month's 1,250 GB to 139.
    One that has only some keys is told the verdicts on claims. Judging them itself went wrong in 157 histories of 300, and being told in none of 1,500 ([entry 275](275-extracts.md)).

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

### Releases 0.3.0 and 0.4.0, and their fixes

| | Entry |
|--:|---|
| 125 | [Undoing a mistake](125-undoing-a-mistake.md) |
| 126 | [Overload](126-overload.md) |
| 130 | [Keeping nothing that has gone](130-what-has-gone.md) |
| 131 | [A fold that can be cut at any key](131-a-fold-in-shares.md) |
| 135 | [Values are kept aside in segments that never change](135-segments-for-values-kept-aside.md) |
| 140 | [What a deadline takes is kept aside](140-lapsed-values.md) |
| 141 | [An expired document leaves an epitaph](141-epitaphs.md) |
| 142 | [A depot that knows the time rebuts a fast clock's takeover](142-rebuttals.md) |
| 143 | [A slow clock's deadlines are put off](143-postponement.md) |
| 145 | [The untraced leads in the merge](145-leads-in-the-merge.md) |
| 146 | [A smaller merge, and why it waits](146-a-smaller-merge.md) |
| 150 | [Suspending the seats of absent voters](150-suspending-absent-voters.md) |
| 151 | [Carrying a fork's writes over](151-carrying-a-fork-over.md) |
| 155 | [A node is stale for lagging behind a majority, and not behind one depot](155-whose-link-is-at-fault.md) |
| 156 | [One owner for the time of day](156-one-owner-for-the-time.md) |
| 160 | [A depot that is behind hands in its own changes](160-the-hand-in.md) |
| 161 | [Tunnels that drop large packets, or fail over](161-tunnels-that-drop-or-fail-over.md) |
| 162 | [Bytes spent on nothing, and proxies](162-bytes-spent-on-nothing.md) |
| 165 | [One node among 600 writers](165-one-node-among-600-writers.md) |
| 166 | [The machine, or the product?](166-the-machine-or-the-product.md) |
| 167 | [A run outlives a machine](167-a-run-outlives-a-machine.md) |
| 170 | [The check's self-test judges a record that is kept](170-a-self-test-on-a-kept-record.md) |
| 173 | [A revert gives way, and a carry-over counts once](173-a-revert-gives-way.md) |
| 174 | [Probing an overload](174-probing-an-overload.md) |
| 175 | [Alarm codes, and how a hub hears of them](175-alarms-by-gossip.md) |
| 177 | [What histories 1 to 9,600 found after format 9](177-what-9600-histories-found.md) |
| 179 | [Lists while two releases run](179-lists-while-two-releases-run.md) |
| 181 | [A review of the changed checks, and of the limits](181-a-review-of-changed-checks.md) |
| 182 | [Hand-ins and suspended seats on real nodes, and what the fixes cost](182-hand-ins-and-seats-on-real-nodes.md) |
| 183 | [Leads that have no reproduction](183-leads-that-have-no-reproduction.md) |
| 184 | [Six hundred nodes again](184-six-hundred-nodes-again.md) |
| 185 | [Searches that swamp the swarm](185-searches-that-swamp-the-swarm.md) |
| 190 | [Sums that name nobody](190-short-sums.md) |
| 195 | [Runs are read in place](195-runs-read-in-place.md) |
| 200 | [Who packs a run in a storm](200-who-packs-a-run.md) |
| 201 | [Where a storm's seconds go](201-where-a-storms-seconds-go.md) |
| 202 | [The cost of live sync: packets, hubs and the processor](202-the-cost-of-live-sync.md) |
| 206 | [Spent claims stay home](206-spent-claims-stay-home.md) |
| 207 | [The ledger's map](207-the-ledger-s-map.md) |
| 211 | [Joining shards that other disks have folded](211-shards-on-different-disks.md) |
| 212 | [A homecoming's fold drops beaten values](212-a-fold-drops-beaten-values.md) |
| 216 | [Folding a large return once](216-the-homecoming.md) |
| 221 | [A final answer comes from one writer](221-homes.md) |
| 222 | [A zone names a disk, and not a depot](222-which-disk-is-the-home.md) |
| 223 | [A grant in one round trip](223-a-grant-in-one-round-trip.md) |
| 225 | [Three wrong answers, and two ways to lose a superseded value](225-the-last-wrong-answers.md) |
| 229 | [Zones are checked from outside, with a lost disk as two steps of the history](229-zones-checked-from-outside.md) |
| 230 | [The outside check after homes, short sums, runs in place, spent claims and the homecoming](230-the-check-after-homes.md) |
| 233 | [What the histories found after the homecoming](233-what-the-histories-found-after-the-homecoming.md) |
| 234 | [The other paths](234-the-other-paths.md) |
| 235 | [The builds before `450e2491`](235-the-builds-before-450e2491.md) |
| 236 | [The results of earlier builds](236-the-results-of-earlier-builds.md) |
| 240 | [Why the difference was twice the rig's](240-why-the-difference-was-twice-the-rigs.md) |
| 241 | [A rebuild in one pass](241-a-rebuild-in-one-pass.md) |
| 242 | [Closing totals sooner](242-closing-totals-sooner.md) |
| 243 | [Coding changes from each epoch's cut](243-coding-from-each-epochs-cut.md) |
| 244 | [Keeping every cut](244-keeping-every-cut.md) |
| 245 | [Every byte of a return](245-every-byte-of-a-return.md) |
| 246 | [A stream that remembers](246-a-stream-that-remembers.md) |
| 247 | [No idle links in a storm](247-no-idle-links.md) |
| 248 | [Two nodes again](248-two-nodes-again.md) |
| 250 | [The homecoming on many nodes](250-the-homecoming-on-600-nodes.md) |
| 251 | [A homecoming where nobody stayed](251-a-homecoming-where-nobody-stayed.md) |
| 255 | [Quiet keys, and lists in groups](255-quiet-keys-and-grouped-lists.md) |
| 256 | [A shard judges only its own transactions](256-verdicts-by-groups.md) |
| 257 | [Lost claims that were released go to their own depots](257-released-claims-go-home.md) |
| 260 | [A homecoming drops the beaten values of both sides](260-both-sides-beaten-values.md) |
| 261 | [A faster fold, and less of it on a homecoming's path](261-a-faster-fold.md) |
| 265 | [No depot forgets a superseded value that it has had](265-spare-copies.md) |
| 266 | [A `ttl` keeps its length when clocks are set](266-a-ttl-keeps-its-length.md) |
| 267 | [A second reading of the merge's last fixes, and of six leads](267-a-second-reading-of-the-merges-last-fixes.md) |
| 270 | [Leaves](270-leaves.md) |
| 271 | [A monthly budget](271-a-monthly-budget.md) |
| 272 | [A leaf on a thin link](272-a-thin-link.md) |
| 273 | [Urgent prefixes](273-urgent-prefixes.md) |
| 275 | [A partial leaf keeps other writers' rows apart, and is told the verdicts](275-extracts.md) |
| 276 | [Serving partial leaves](276-serving-partial-leaves.md) |
| 277 | [What partial leaves cost](277-what-partial-leaves-cost.md) |
| 280 | [A second reading of the changed checks, and of three limits](280-a-second-reading-of-the-changed-checks.md) |
| 281 | [Leaves and homecomings are checked from outside, by the old rules](281-leaves-and-homecomings-checked-from-outside.md) |
| 285 | [What the histories found after proxies, surveys and the one-pass fold](285-what-the-histories-found-after-the-proxies.md) |
| 288 | [A superblock that the release before refuses by name](288-a-superblock-that-the-old-release-refuses.md) |
| 290 | [Trying the packages](290-trying-the-packages.md) |
| 291 | [Samples from the simulator](291-samples-from-the-simulator.md) |
| 293 | [Reaching the heal for less](293-reaching-the-heal.md) |
| 294 | [A storm of claims that should have stayed at home](294-claims-sent-into-dead-links.md) |
| 295 | [Signatures that come by slow links](295-signatures-by-slow-links.md) |
| 301 | [Leads, second readings, and the open bugs' labels](301-leads-and-second-readings.md) |
| 305 | [The homecoming by default](305-the-homecoming-by-default.md) |
| 310 | [Checking claims in bulk, key by key](310-claims-in-bulk.md) |
| 315 | [What `scatter` costs a node](315-what-scatter-costs.md) |
| 316 | [The limits of a fold and a rebuild](316-the-limits-of-a-fold-and-a-rebuild.md) |
| 320 | [A crowd that passed over its offers](320-a-crowd-that-passed-over-its-offers.md) |
| 325 | [Finishing leaves](325-finishing-leaves.md) |
| 326 | [Five hundred partial leaves](326-five-hundred-partial-leaves.md) |
| 327 | [Homes and leaves against their targets](327-homes-and-leaves-against-their-targets.md) |
| 330 | [One check from outside](330-one-check-from-outside.md) |
| 331 | [Undecided claims spill to disk](331-spilling.md) |
| 332 | [A cached document has an annex](332-the-annex.md) |
| 340 | [Code that a stranger can take over](340-code-for-a-stranger.md) |
| 341 | [Two copies of a file](341-two-copies-of-a-file.md) |
| 350 | [A thousand nodes, and the other cases at full size](350-a-thousand-nodes.md) |
| 351 | [An epoch's time and its cut](351-an-epochs-time-and-its-cut.md) |
| 360 | [What a claim rests on](360-what-a-claim-rests-on.md) |
| 361 | [What may come back](361-what-may-come-back.md) |
| 370 | [A value that was kept aside is retried as a quarantine entry is](370-one-retry.md) |
| 371 | [A list knows that it lacks what an epoch has just taken](371-a-list-knows-that-it-is-short.md) |
| 380 | [A zone's grants show in one order](380-a-zones-grants-show-in-one-order.md) |
| 381 | [A witness outside the disk](381-a-witness-outside-the-disk.md) |
| 390 | [A leaf and a revocation](390-a-leaf-and-a-revocation.md) |
| 391 | [A partial leaf's pledges](391-a-partial-leafs-pledges.md) |
| 392 | [A lane keeps its store](392-a-lane-keeps-its-store.md) |
| 400 | [The repair tools do not guess](400-the-repair-tools-do-not-guess.md) |
| 401 | [Old copies of a list stand by](401-old-copies-stand-by.md) |
| 410 | [What the fixes cost, against f4a07a2b](410-what-the-fixes-cost.md) |
| 411 | [Two records of clients, at 66b71402](411-two-records-of-clients.md) |
| 412 | [A record of clients, and every scenario again](412-a-record-of-clients-and-every-scenario.md) |
| 413 | [The last two records of clients, and why CI failed now and then](413-the-last-records-and-a-refused-run.md) |
| 414 | [Why CI failed again, on a commit that had passed it](414-why-ci-failed-again.md) |
| 450 | [A grace for time that may never have passed](450-a-grace-for-time-in-doubt.md) |
| 500 | [A row that comes back](500-a-row-that-comes-back.md) |
| 530 | [A fresh sample of the simulator](530-a-fresh-sample-of-the-simulator.md) |
| 535 | [A node that cannot judge the time takes it, and the grace, from a neighbour that can](535-a-node-takes-its-time-and-its-grace-from-others.md) |

### Release 0.5.0

| | Entry |
|--:|---|
| 600 | [A CI that overlaps its steps, and isolates its tests](600-a-dependable-ci.md) |
| 610 | [Why the scenario `deadlines` kept failing](610-why-deadlines-kept-failing.md) |
| 620 | [Completing a put that raced a delete](620-completing-a-put.md) |
| 630 | [One release runs beside this one](630-one-release-beside-this.md) |
| 631 | [Format 11, for fixes that had changed a released format](631-format-11.md) |
| 632 | [Handshakes that go by the path](632-handshakes-that-go-by-the-path.md) |
| 640 | [Busy documents: idle names, and tables](640-busy-documents.md) |
| 641 | [One node under the live traffic of 600 writers](641-one-node-under-live-traffic.md) |
| 650 | [Where the time goes on 600 nodes](650-where-the-time-goes.md) |
| 651 | [A run that explains itself, and ends when told](651-a-run-that-explains-itself.md) |
| 652 | [Rougher links for the benchmark](652-rougher-links.md) |
| 653 | [600 nodes again](653-600-nodes-again.md) |
| 660 | [One plan for a return](660-one-plan-for-a-return.md) |
| 661 | [A light backlog leaves during the fetch](661-a-light-backlog-leaves-early.md) |
| 662 | [Three needless waits that redrawn tests found](662-three-waits-that-redrawn-tests-found.md) |
| 670 | [One sender](670-one-sender.md) |
| 671 | [Long outages, and links that are shared](671-outages-and-shared-links.md) |
| 672 | [The remainder of a cut](672-the-remainder.md) |
| 680 | [Defaults that are safe](680-safe-defaults.md) |
| 681 | [One group in each file of the log](681-a-pipelined-commit.md) |
| 690 | [An outside test of the one sender, the upgrade and busy documents](690-an-outside-test.md) |
| 700 | [Rewriting the overlay less](700-rewriting-the-overlay.md) |
| 701 | [Coding live changes by whole symbols](701-coding-by-whole-symbols.md) |
| 702 | [What a remote change costs](702-what-a-remote-change-costs.md) |
| 710 | [A slow fold fetches the rest](710-a-slow-fold-fetches.md) |
| 711 | [A share of the core for each, and a queue for each source](711-a-share-of-the-core.md) |
| 720 | [Folding from encoded entries](720-folding-from-encoded-entries.md) |
| 721 | [Requests on busy documents: straight into the tables, and fewer conflicts](721-requests-on-busy-documents.md) |
| 730 | [The flat judge](730-the-flat-judge.md) |
| 731 | [Live changes pass while a backlog is judged](731-live-changes-pass-a-backlog.md) |
| 740 | [A node that is short of processor](740-a-node-that-is-short-of-processor.md) |
| 741 | [What is left of a return on a depot's own keys](741-what-is-left-of-a-return.md) |
| 750 | [Sorting and totals](750-sorting-and-totals.md) |
| 751 | [A node beside its peers](751-a-node-beside-its-peers.md) |
| 760 | [Rules, and knowing when no unchecked write can still come](760-rules.md) |
| 761 | [A floor on a zone's counter](761-a-floor.md) |
| 762 | [The end of the log, in a file of its own](762-the-end-of-the-log.md) |
| 770 | [Stopping the cascade](770-stopping-the-cascade.md) |
| 771 | [Saving a put's values before the swap](771-saving-a-put-before-the-swap.md) |
| 780 | [A compaction with all depots writing, and lent cores](780-a-compaction-with-all-writing.md) |
| 781 | [A client for Python](781-a-python-client.md) |
| 782 | [How long a watcher rests](782-how-long-a-watcher-rests.md) |
| 790 | [Shared keys and claims on 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) |
| 800 | [Playing locks, leases, queues and bookings against real nodes](800-playing-locks.md) |
| 810 | [Testing slow folds, the new coder and the log's end from outside](810-testing-folds-and-the-coder-from-outside.md) |
| 820 | [What a redraw of 9,600 histories showed](820-what-a-redraw-showed.md) |
| 830 | [Why the parent's difference doubled](830-why-the-parents-difference-doubled.md) |
| 831 | [Differences that use the tail](831-differences-that-use-the-tail.md) |
| 832 | [What a fetch costs a core, and what is left in the coder](832-what-a-fetch-costs-a-core.md) |
| 840 | [A candidate that spreads while it is confirmed](840-a-candidate-that-spreads-early.md) |
| 841 | [Absentees, announced hashes and the last tenth](841-absentees-and-announced-hashes.md) |
| 842 | [Fifty megabytes of lists](842-fifty-megabytes-of-lists.md) |
| 843 | [Sharing out a slow fold](843-sharing-out-a-slow-fold.md) |
| 850 | [Pins that emptied the tail](850-pins-that-emptied-the-tail.md) |
| 851 | [Catching up comes first](851-catching-up-comes-first.md) |
| 852 | [Carrying runs before the swap](852-carrying-runs.md) |
| 860 | [Waiting less for memory in the judge](860-waiting-less-for-memory.md) |
| 861 | [Saving the verdicts, for a fold and a restart](861-saving-the-verdicts.md) |
| 870 | [Nothing begins again](870-nothing-begins-again.md) |
| 871 | [An opening](871-an-opening.md) |
| 872 | [Finding the rate, and sounding a path](872-finding-the-rate.md) |
| 873 | [The comparison again, and what round trips rule out](873-the-comparison-again.md) |
| 880 | [Sealing old cuts, and holding the index once](880-sealing-old-cuts.md) |
| 881 | [A partial leaf knows few writers](881-a-leaf-knows-few-writers.md) |
| 882 | [What an absent site may need](882-what-an-absent-site-may-need.md) |
| 883 | [Bulk loads, and bytes that a leaf has already](883-bulk-loads-and-leaves.md) |
| 884 | [A benchmark of a fleet](884-a-benchmark-of-a-fleet.md) |
| 890 | [The fleet, from the shore](890-the-fleet-from-the-shore.md) |
| 900 | [Files](900-files.md) |
| 910 | [The return on 600 and 1,000 nodes](910-the-return-on-600-and-1000-nodes.md) |
| 920 | [What the next redraw showed](920-what-the-next-redraw-showed.md) |
| 930 | [Homecomings, saved verdicts and resumed transfers, from outside](930-homecomings-and-resumption-from-outside.md) |
| 940 | [Files, ships and the fleet, tested from outside](940-files-ships-and-the-fleet-from-outside.md) |
| 950 | [Old against new, on one machine](950-old-against-new-on-one-machine.md) |
| 960 | [Why 43 depots found too few of their dropped values](960-why-43-depots-found-too-few-dropped-values.md) |
| 961 | [Where a stayer's core went](961-where-a-stayers-core-went.md) |
| 1000 | [A swarm that lags everywhere](1000-a-swarm-that-lags-everywhere.md) |
| 1010 | [What a profile does not see, and what is left of a stayer's core](1010-what-a-profile-does-not-see.md) |
| 1020 | [Runs that went row by row](1020-runs-that-went-row-by-row.md) |
| 1021 | [Three builds on one machine](1021-three-builds-on-one-machine.md) |
| 1030 | [Fitting 3,000 sites in half an hour](1030-fitting-3000-sites-in-half-an-hour.md) |
| 1031 | [A node with 30 million documents, a year old](1031-a-node-with-30-million-documents.md) |
| 1032 | [Leaves in a large return](1032-leaves-in-a-large-return.md) |
| 1040 | [A gap is the only evidence of a narrow path](1040-a-gap-is-the-only-evidence.md) |
| 1041 | [A write behind a file, on a link that loses packets](1041-a-write-behind-a-file.md) |
| 1042 | [Senders, packers, and three faults that stay](1042-senders-packers-and-faults.md) |
| 1043 | [Twelve replicas, and the comparison once more](1043-twelve-replicas.md) |
| 1050 | [The history of a document](1050-history.md) |
| 1060 | [A shorter manual](1060-a-shorter-manual.md) |
| 1070 | [The return on 600 nodes, after the collapse](1070-the-return-on-600-nodes-after-the-collapse.md) |
| 1071 | [A fleet of 3,000 sites](1071-a-fleet-of-3000-sites.md) |
| 1072 | [`freight` on 600 nodes, and with kills](1072-freight-on-600-nodes-again.md) |
| 1080 | [History and the relay, tested from outside](1080-history-and-the-relay-from-outside.md) |
| 1090 | [The last redraw, and a fresh sample](1090-the-last-redraw-and-a-fresh-sample.md) |
| 1100 | [A stranger's trial](1100-a-strangers-trial.md) |
| 1101 | [The check of every promise at 64d00d64](1101-the-check-of-every-promise-at-64d00d64.md) |
| 1110 | [Why 14 lists were refused on 600 nodes](1110-why-14-lists-were-refused.md) |

## Bugs that are fixed

Each has an entry that says how it showed, its cause, the fix, what that cost, and its test. [The known issues](../docs/known-issues.md) list the open ones.

<!-- bugs: go test ./lab/bugs -update -->

| Rank | Kind | Bug |
|--:|---|---|
| 1 | lost data | [An acknowledged retry vanished if another depot discarded the entry and an epoch passed](bugs/acknowledged-retry-vanishes-after-a-discard.md) |
| 1 | lost data | [A backup that is taken soon after an epoch has none of the lapsed values of a depot whose link has just failed, and does not say so](bugs/backup-after-an-epoch-lacks-lapsed-values.md) |
| 1 | lost data | [A backup left out every superseded value, even those that its own depot showed as conflicts](bugs/backup-leaves-out-superseded-values.md) |
| 1 | lost data | [A retry by filter could write an older quarantined value over a newer one](bugs/bulk-retry-lets-an-older-value-erase-a-newer.md) |
| 1 | lost data | [A retry of lapsed values by filter writes over a client's confirmed put, and gives its document a deadline](bugs/bulk-retry-of-lapsed-values-erases-a-new-write.md) |
| 1 | lost data | [When two depots have superseded values of one field, a retry by filter leaves the oldest, and the later one is in no read or list](bugs/bulk-retry-of-superseded-values-leaves-the-oldest.md) |
| 1 | lost data | [A retry of superseded values by filter writes a deleted document's value over a new document that has the same key](bugs/bulk-retry-writes-a-deleted-documents-value-over-a-new-one.md) |
| 1 | lost data | [`carry-over` neither adds nor lists the forked side's increments of a counter that both sides had, once its document has lapsed](bugs/carry-over-drops-the-increments-of-a-lapsed-counter.md) |
| 1 | lost data | [`carry-over` neither makes nor lists the holds of a zone that have lapsed on the forked side, so their values are gone once that side is wiped](bugs/carry-over-leaves-out-a-zones-lapsed-holds.md) |
| 1 | lost data | [`carry-over` drops the forked side's increments of a lapsed document, if any counter in it was made by increments alone](bugs/carry-over-still-drops-a-lapsed-counter-that-was-never-set.md) |
| 1 | lost data | [A claim from a fast clock erased a document that had been renewed, and listed it nowhere](bugs/claim-from-a-fast-clock-erases-a-renewed-document.md) |
| 1 | lost data | [A write at a cut-off depot erases that depot's fields from a merged document that has not expired](bugs/clearing-erases-half-of-a-merged-document.md) |
| 1 | lost data | [At a depot that reboots while cut off, a conditional put, or a put in a batch with a condition, is quarantined, and part of it is in no entry](bugs/conditional-put-at-a-rebooted-cut-off-depot-loses-fields.md) |
| 1 | lost data | [A conditional write erased beaten values that it had not written over](bugs/conditional-writes-erase-values-that-they-never-saw.md) |
| 1 | lost data | [A confirmed booking was erased, unlisted, by the `ttl` of a depot that never saw it](bugs/confirmed-hold-is-erased-by-a-rival-deadline.md) |
| 1 | lost data | [A save or delete in a leaf's console erases a final write of the zone's home](bugs/console-at-a-leaf-erases-a-homes-grant.md) |
| 1 | lost data | [The console discards entries that came after the operator was asked](bugs/console-discards-more-than-was-confirmed.md) |
| 1 | lost data | [The console discards every depot's entries while its picker names one](bugs/console-discards-other-depots-entries.md) |
| 1 | lost data | [The console's "Retry all that match" deletes a document, though its dialog has just said that the delete will stay listed](bugs/console-retry-of-all-deletes-a-document-that-it-said-would-stay.md) |
| 1 | lost data | [A save in the console erases a write that was made while it was on its way](bugs/console-save-erases-a-concurrent-write.md) |
| 1 | lost data | [A depot is counted as a copy of writes that its repair has just dropped](bugs/copy-is-counted-as-a-repair-drops-it.md) |
| 1 | lost data | [A put that was confirmed on two disks was lost with one, since the second depot had it but could not show it](bugs/copy-is-counted-while-the-write-waits-there.md) |
| 1 | lost data | [A copy of a running node's folder, written back over that folder, was not seen to be a copy](bugs/copy-written-over-its-folder-passes-for-the-original.md) |
| 1 | lost data | [A returning depot said `current` before it had sent its backlog, so the runbook for replacing a disk lost the whole outage](bugs/current-depot-has-not-handed-over-its-writes.md) |
| 1 | lost data | [A confirmed plain delete is dropped without trace, if its depot had missed a renewal and so took the document for expired](bugs/delete-is-dropped-after-a-missed-renewal.md) |
| 1 | lost data | [A deleted document came back, unlisted, when another depot saved it with If-Match](bugs/delete-vanishes-under-a-conditional-put.md) |
| 1 | lost data | [A retry or discard of an expired entry erased its writer's other values from a document that had been renewed](bugs/discard-of-an-expired-entry-erases-a-renewed-document.md) |
| 1 | lost data | [One write at a depot whose clock was ahead destroyed a live document everywhere](bugs/fast-clock-destroys-live-documents.md) |
| 1 | lost data | [A founder on a copy from before the first compaction forked the swarm, with depots that had missed that compaction](bugs/founder-on-an-old-copy-forks-with-laggards.md) |
| 1 | lost data | [A founder with no `--peer`, on an old copy, forked the swarm before any depot could dial it](bugs/founder-on-an-overdue-copy-forks-at-once.md) |
| 1 | lost data | [A founder on an old copy could fork the swarm in the moment after it met a second laggard](bugs/founder-votes-before-it-has-a-later-neighbours-roster.md) |
| 1 | lost data | [`status --wait` counted a depot whose snapshot had been destroyed, and which was fetching it from the very disk to be given up](bugs/handover-counts-a-depot-under-repair.md) |
| 1 | lost data | [`status --wait` counted a disk that had since been lost, so replacing a second disk lost writes that only it had](bugs/handover-counts-a-disk-that-has-gone.md) |
| 1 | lost data | [An increment with an empty object erased the value that the field held](bugs/increment-erases-a-value.md) |
| 1 | lost data | [A value that lost to an object is destroyed by any depot's increment or patch of a member of that object](bugs/increment-of-a-member-erases-another-depots-value.md) |
| 1 | lost data | [A restore that is killed leaves a folder that passes for an empty one](bugs/killed-restore-passes-for-an-empty-folder.md) |
| 1 | lost data | [A counter lapses as another number than it showed, if two depots had set it at once. The difference is in no list](bugs/lapsed-counter-lacks-increments-that-it-showed.md) |
| 1 | lost data | [Nothing told an operator that a disk had the last copy of another depot's writes](bugs/last-copy-of-another-depots-writes-is-not-counted.md) |
| 1 | lost data | [After a swarm has shrunk to one depot by the runbook, damage to one file destroys its documents for good](bugs/last-depot-loses-its-documents-with-one-damaged-file.md) |
| 1 | lost data | [A delete that arrives after its document has lapsed takes increments that it never saw off the list, so they are nowhere](bugs/late-delete-wipes-increments-that-it-never-saw.md) |
| 1 | lost data | [A late increment in a zone is listed as a set, whose retry wipes out the count, if the counter once read its amount](bugs/late-increment-is-listed-as-a-set-if-the-counter-once-had-that-value.md) |
| 1 | lost data | [A leaf counts a removed depot as the second copy of a write, so the loss of the leaf's one disk loses that write](bugs/leaf-counts-a-removed-depot-as-a-copy.md) |
| 1 | lost data | [A leaf with every key silently drops a final grant that it had acknowledged, once the dead home is removed](bugs/leaf-drops-its-acknowledged-grant-when-the-home-is-removed.md) |
| 1 | lost data | [A full leaf silently loses half of an acknowledged put when its dead upstream is removed, and every node shows a document that nobody wrote](bugs/leaf-loses-half-of-its-put-when-its-upstream-is-removed.md) |
| 1 | lost data | [The `ttl` of a claim that had lost erased a permanent document](bugs/lost-claims-deadline-erases-a-permanent-document.md) |
| 1 | lost data | [After a failure of its log, a depot confirms copies without making sure that the word of its list's keeper has left](bugs/new-writer-does-not-say-where-the-list-is.md) |
| 1 | lost data | [At a partial leaf, a Redis DEL or HSET that follows an acknowledged claim (202) succeeds and has no effect, so a released hold stays for good](bugs/partial-leaf-loses-a-redis-write-that-follows-its-own-202.md) |
| 1 | lost data | [At a partial leaf, a delete that follows the same client's acknowledged claim (202) gets 200 and is silently lost, so the hold stays for good](bugs/partial-leaf-loses-a-write-that-follows-its-own-202.md) |
| 1 | lost data | [A partial leaf silently loses half of a put if its upstream deleted the document afterwards, and was then lost](bugs/partial-leaf-loses-half-of-its-put-if-its-upstream-then-deleted-the-document.md) |
| 1 | lost data | [A partial leaf silently loses half of its put of a document with a ttl, if it patches that afterwards and its upstream is lost](bugs/partial-leaf-loses-half-of-its-put-of-a-hold-that-it-then-patches.md) |
| 1 | lost data | [A partial leaf silently loses half of a put that it acknowledged with two copies when its upstream goes, and shows a document that nobody wrote](bugs/partial-leaf-loses-half-of-its-put-with-its-upstream.md) |
| 1 | lost data | [A partial leaf's feed says that a zone's live document is deleted for good, so the sink drops its row](bugs/partial-leaf-says-a-zones-live-grant-is-deleted-for-good.md) |
| 1 | lost data | [A partial leaf still silently loses half of a put if its upstream wrote that field again before it was lost](bugs/partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md) |
| 1 | lost data | [A partial leaf's feed says that a live document is deleted for good, if its key had been deleted before](bugs/partial-leaf-vouches-for-an-older-delete.md) |
| 1 | lost data | [A read error that passed, during a start, made the node delete a sound log](bugs/passing-read-error-destroys-sound-writes.md) |
| 1 | lost data | [A confirmed delete with no condition is undone, and listed nowhere, if it followed a conditional delete that then loses](bugs/plain-delete-is-undone-when-an-earlier-conditional-one-loses.md) |
| 1 | lost data | [At a depot with a right clock that reboots while cut off, a put over a hold that has expired is quarantined, and part of it is in no entry](bugs/put-at-a-rebooted-cut-off-depot-is-quarantined-and-loses-fields.md) |
| 1 | lost data | [A put that was confirmed on two disks lost fields with the first disk, and `Tideline-After` showed it in part](bugs/put-confirmed-on-two-disks-is-half-lost.md) |
| 1 | lost data | [A put destroys a retried value that it only repeats, if the delete which that had raced is not final](bugs/put-destroys-a-retried-value-that-it-repeats.md) |
| 1 | lost data | [A confirmed value that raced the removal of a counter is destroyed by any later put that changes only some other field](bugs/put-of-another-field-erases-a-value-that-raced-a-removal.md) |
| 1 | lost data | [A put that races a delete is quarantined without the values that it did not change](bugs/put-that-races-a-delete-keeps-no-values.md) |
| 1 | lost data | [A recovered entry left out lost deletes, and listed values that their writer had removed](bugs/recovered-entry-omits-a-lost-delete.md) |
| 1 | lost data | [A recovered entry removed other depots' fields, and left out some removals that were lost](bugs/recovered-entry-removes-what-its-writer-never-saw.md) |
| 1 | lost data | [A Redis write just after an `EXPIREAT` in the past vanishes, at a depot that has restarted while cut off](bugs/redis-write-after-an-expireat-vanishes-at-a-restarted-cut-off-depot.md) |
| 1 | lost data | [A removed field came back, unlisted, when another depot saved the document with If-Match](bugs/removal-vanishes-under-a-conditional-put.md) |
| 1 | lost data | [A field that a cut-off depot has removed comes back everywhere, in silence, because a partial leaf that had put the document earlier moved to another upstream](bugs/removed-field-returns-when-a-partial-leaf-changes-its-upstream.md) |
| 1 | lost data | [A write that was confirmed on three disks was lost with one, because a beaten value was withdrawn before its list was copied](bugs/replaced-disk-loses-a-shared-write.md) |
| 1 | lost data | [A depot that is restored from the backup of a depot which has since been closed takes that one's superseded values for its own, and drops them](bugs/restored-depot-takes-over-a-closed-depots-lists.md) |
| 1 | lost data | [A founder on a copy from the first day made epochs alone, and its writes never reached the swarm](bugs/restored-founder-forks-a-grown-swarm.md) |
| 1 | lost data | [Restoring a swarm's only depot by the runbooks forks it from its ships: two epochs get one number, and confirmed writes never come back](bugs/restored-only-depot-forks-from-its-leaves.md) |
| 1 | lost data | [Retrying a quarantined increment of -1 turns a live stock of 100.0 into -1, and the 100 is then in no read or list](bugs/retried-increment-replaces-a-number-with-a-point.md) |
| 1 | lost data | [If two depots retry two entries for one field in opposite orders, the field loses both values](bugs/retries-in-opposite-orders-lose-both-values.md) |
| 1 | lost data | [A field loses both values if a retry writes over a set that had replaced another depot's retry of the same entry](bugs/retry-and-set-that-replace-each-other-empty-a-field.md) |
| 1 | lost data | [A retry could give a permanent document a deadline that the entry did not show](bugs/retry-gives-a-permanent-document-a-hidden-deadline.md) |
| 1 | lost data | [A balance that read as 505 is quarantined as two entries, and retrying them leaves 5. The 500 is then in no read or list](bugs/retry-of-a-counter-with-a-point-drops-its-base.md) |
| 1 | lost data | [The retry of a lost batch that removed a counter wipes increments which that batch had never seen](bugs/retry-of-a-lost-removal-wipes-increments-that-it-never-saw.md) |
| 1 | lost data | [A stock whose creating batch lost shows as negative, and a retry of it then erases the sales, which are on no list](bugs/retry-of-a-lost-stock-erases-the-sales-made-from-it.md) |
| 1 | lost data | [A quarantined delete was listed as an entry with no values, and a retry by filter deleted the live document](bugs/retry-of-an-empty-looking-entry-deletes-a-live-document.md) |
| 1 | lost data | [A plain edit at a cut-off depot erased a document that the others had renewed](bugs/returning-depot-erases-a-renewed-document.md) |
| 1 | lost data | [`revert`, run at a leaf whose prefix is urgent, undoes a ship's claim as its depot's own write](bugs/revert-at-an-urgent-leaf-undoes-ships-claims.md) |
| 1 | lost data | [Revert deletes documents that another depot has written to since the mistake](bugs/revert-deletes-a-document-that-another-depot-wrote.md) |
| 1 | lost data | [`revert --node DEPOT` deletes the bookings, and undoes the conditional edits, that clients of a partial leaf made, so a crane is granted twice](bugs/revert-undoes-a-partial-leafs-claims.md) |
| 1 | lost data | [Revert undoes a good removal, or a good object, that reaches it while it runs, and does not say so](bugs/revert-undoes-good-writes-that-arrive-in-time.md) |
| 1 | lost data | [`tideline revert --node HOME` deletes the holds, and undoes the edits, that other depots' clients made in that home's zone](bugs/revert-undoes-other-depots-writes-in-a-zone.md) |
| 1 | lost data | [A partial leaf takes the revocation of its own old certificate, and from then on none of its writes can ever leave](bugs/revoke-at-a-partial-leaf-strands-all-its-later-writes.md) |
| 1 | lost data | [Retries in opposite orders empty a field, if an epoch has dropped a third depot's copy before they meet](bugs/ring-that-closes-after-an-epoch-empties-a-field.md) |
| 1 | lost data | [A field loses every value if a retry writes over a set whose past has not arrived, or over a retry of such a set](bugs/ring-through-unheard-writes-empties-a-field.md) |
| 1 | lost data | [Retries in opposite orders still emptied a field, if another write lay between two of them](bugs/ring-with-a-write-in-between-loses-every-value.md) |
| 1 | lost data | [Replacing two disks one after the other, each by the runbook, lost superseded values that were safely on both](bugs/rolling-disk-change-loses-beaten-values.md) |
| 1 | lost data | [A crash while a damaged database is salvaged leaves an empty one](bugs/salvage-cut-short-leaves-an-empty-database.md) |
| 1 | lost data | [Setting a counter in sight of an increment that was later given up erased another depot's increment](bugs/set-that-saw-a-lost-increment-erases-another.md) |
| 1 | lost data | [A sink at a partial leaf deletes the row, and so the user's own columns, of a document that nobody deleted, when the leaf changes upstream](bugs/sink-at-a-partial-leaf-deletes-a-row-when-its-upstream-changes.md) |
| 1 | lost data | [The sink deletes the row, and so the user's own columns, of a hold that was renewed at a depot which is cut off](bugs/sink-deletes-a-hold-that-a-cut-off-depot-renewed.md) |
| 1 | lost data | [The new sink deletes the row of a renewed hold on a stale node's word, if that node still runs the release before](bugs/sink-deletes-a-renewed-hold-at-a-stale-older-depot.md) |
| 1 | lost data | [In an outage of a few seconds, the sink still deletes the row of a hold that is being renewed, and so the user's own columns](bugs/sink-deletes-a-renewed-holds-row-in-a-short-outage.md) |
| 1 | lost data | [A stale node's sink deletes a row, and so the user's own columns, for a conditional batch that then loses](bugs/sink-deletes-a-row-for-a-move-that-loses.md) |
| 1 | lost data | [The sink deletes the rows of documents that exist, and so the user's own columns, on the word of a stale node](bugs/sink-deletes-live-rows-on-a-stale-answer.md) |
| 1 | lost data | [The sink deletes the rows of documents that exist, with the user's own columns, and never puts them back](bugs/sink-deletes-live-rows-that-a-trigger-left-alone.md) |
| 1 | lost data | [The sink deletes the log of a sound SQLite file, if the link in `--database` is turned to another](bugs/sink-deletes-the-log-of-a-sound-sqlite-file-when-its-link-is-turned.md) |
| 1 | lost data | [A sink that is pointed at another depot still deletes the row, and so the user's own columns, of a booking which that depot has yet to get](bugs/sink-that-is-moved-to-another-depot-deletes-a-row-that-it-lacks.md) |
| 1 | lost data | [A depot that restarted alone with its clock reset set deadlines that had passed already](bugs/slow-clock-loses-writes-with-a-ttl.md) |
| 1 | lost data | [A swarm's only voter compacts while its other depot is away. Damage to one file then destroys all that it wrote meanwhile](bugs/sole-voter-loses-its-writes-with-one-damaged-file.md) |
| 1 | lost data | [A sole voter that is put back to before the others joined can still fork the swarm](bugs/sole-voter-on-an-old-copy-still-forks.md) |
| 1 | lost data | [During an upgrade, `status --wait` passes a disk that has the only copy of its superseded values, and replacing it loses them](bugs/status-wait-passes-the-only-copy-of-a-carried-list.md) |
| 1 | lost data | [Redis's `WAIT` counted a depot that could not show the write, since its epoch held a transaction that still waited](bugs/wait-counts-a-depot-whose-epoch-hides-the-write.md) |
| 1 | lost data | [If both files of the log ended in zeros, acknowledged writes were lost with no alarm](bugs/zeroed-ends-of-the-log-lose-writes-with-no-alarm.md) |
| 1 | lost data | [A write to a zone is answered 200 with "copies": 2 and "final": true, and the loss of one disk then undoes part of it](bugs/zone-write-with-two-copies-is-lost-with-one-disk.md) |
| 1 | wrong answer | [Tideline-After and ?copies= do not wait for the version that a conditional write was made on, so a stock of 7 reads as -3](bugs/after-shows-a-conditional-increment-without-its-base.md) |
| 1 | wrong answer | [A backup lacks the list of a depot on 450e2491, and does not say so](bugs/backup-lacks-an-old-depots-list-without-a-word.md) |
| 1 | wrong answer | [A retry of superseded values by filter brings back documents that clients have just deleted](bugs/bulk-retry-of-superseded-values-undoes-a-delete.md) |
| 1 | wrong answer | [A retry of lapsed values by filter merges an expired document's fields into a new document with the same key](bugs/bulk-retry-puts-lapsed-values-into-another-document.md) |
| 1 | wrong answer | [`members can-restart` says yes while another voter's disk is full, and the restart then stops compaction](bugs/can-restart-says-yes-beside-a-full-disk.md) |
| 1 | wrong answer | [`members can-restart` says yes to a swarm's only voter while a depot with no vote is away, and the restart then stops compaction](bugs/can-restart-says-yes-to-a-sole-voter-while-a-member-is-away.md) |
| 1 | wrong answer | [At a partial leaf, a `check_only` edit beside a claim becomes a claim, and gets another depot's claim quarantined](bugs/check-only-edit-at-a-partial-leaf-ousts-anothers-claim.md) |
| 1 | wrong answer | [A cut-off depot's claim on a key that it had itself just freed is quarantined as `lost-claim`, with no rival](bugs/claim-on-a-released-key-loses-to-nobody.md) |
| 1 | wrong answer | [After one batch, every claim on a free key was acknowledged and lost at once](bugs/claims-on-a-free-key-are-acknowledged-and-lost.md) |
| 1 | wrong answer | [One `tideline increment` counts twice, and a `put --if-absent` that was made says "Nothing was written"](bugs/client-repeats-a-write-at-a-node-that-lost-its-disk.md) |
| 1 | wrong answer | [A note that an operator adds in the console fells the renewals of a hold at another depot, so the hold ends early and a rival is granted it](bugs/console-edit-of-a-note-fells-a-holds-renewals.md) |
| 1 | wrong answer | [A stock of 100.0 reads as -2, on every node and for good, because an order that took from it lost its claim](bugs/counter-loses-its-base-when-a-claim-loses.md) |
| 1 | wrong answer | [A booking that was confirmed in time loses whole, if 4,096 other documents expire with its hold](bugs/crowd-of-expiries-fells-a-booking.md) |
| 1 | wrong answer | [A CSV import again takes a second header for a record, and files the cells below it under the wrong names, if the keys are words](bugs/csv-import-files-a-second-tables-cells-under-the-firsts-names.md) |
| 1 | wrong answer | [A CSV import still stores the row "Total" as a document, if it sums money, stands above the records, or comes to zero](bugs/csv-import-stores-a-total-of-money-as-a-document.md) |
| 1 | wrong answer | [A CSV import stores a row of totals in silence, once the user has added the --text that the import itself asked for](bugs/csv-import-stores-totals-after-its-own-advice.md) |
| 1 | wrong answer | [An import stores a row of totals, or a repeated header, as a document, and swaps the columns below such a header](bugs/csv-import-stores-totals-and-second-headers-as-documents.md) |
| 1 | wrong answer | [A CSV import still takes a second header for a record, and files the cells below it under the wrong names, if only the key's heading differs](bugs/csv-import-swaps-columns-below-a-header-that-renames-the-key.md) |
| 1 | wrong answer | [When a zone moves, a lapsed value that was discarded is listed again, and one that was listed is listed twice](bugs/discarded-lapsed-value-returns-after-a-move.md) |
| 1 | wrong answer | [A superseded value that was overwritten and discarded is listed again after the upgrade, and a retry by filter writes it back](bugs/discarded-value-comes-back-after-the-upgrade.md) |
| 1 | wrong answer | [A discarded quarantine entry comes back, into the document or onto the list, when a third depot returns](bugs/discarded-write-comes-back.md) |
| 1 | wrong answer | [One retry of a lapsed counter that had once been set makes its increments count twice, if a late renewal brings the document back](bugs/early-retry-of-a-lapsed-counter-counts-increments-twice.md) |
| 1 | wrong answer | [In a batch, an empty `if_match` made the write unconditional, and an empty `ttl` made it permanent](bugs/empty-condition-in-a-batch-is-ignored.md) |
| 1 | wrong answer | [In a healthy swarm, two or more in a hundred confirmed bookings are undone as `lost-claim`, though each claims a key of its own](bugs/equal-renewals-fell-bookings-that-have-no-rival.md) |
| 1 | wrong answer | [A hold that has expired comes back with no deadline, and blocks its key for ever, when the batch that created it loses](bugs/expired-hold-comes-back-for-ever-when-its-creator-loses.md) |
| 1 | wrong answer | [An export and an import took away deadlines, so holds never expired](bugs/export-and-import-make-holds-permanent.md) |
| 1 | wrong answer | [At a leaf with urgent prefixes, a wider change feed says "more": false with half of a batch, until the pace brings the rest](bugs/feed-at-an-urgent-leaf-has-half-of-a-batch.md) |
| 1 | wrong answer | [If a depot's disk fills during a compaction, every depot gives its list of lapsed values as whole and fresh, without what that epoch took](bugs/full-disk-empties-a-list-of-lapsed-values-at-every-depot.md) |
| 1 | wrong answer | [One call of the Go client still counts twice at a node that has lost its disk, if the client had used its connection before](bugs/go-client-on-a-used-connection-counts-twice-after-a-lost-disk.md) |
| 1 | wrong answer | [A Go client whose connections are limited gives up on a sound node after 30 s, if all of them wait for answers](bugs/go-client-with-a-full-pool-calls-a-sound-node-silent.md) |
| 1 | wrong answer | [An import that has replaced documents ends with "Nothing was changed"](bugs/import-says-nothing-was-changed-after-it-has-overwritten.md) |
| 1 | wrong answer | [Bringing an expired document back by filter still gives it a value that had lost, if one rival was an object, and refuses all that it showed](bugs/lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten.md) |
| 1 | wrong answer | [A counter lapses, and is restored, as a number that it never showed: its increments are added to a set that had lost](bugs/lapsed-counter-is-added-to-a-set-that-had-lost.md) |
| 1 | wrong answer | [A lapsed counter that two depots retry comes back doubled](bugs/lapsed-counter-retried-twice-counts-twice.md) |
| 1 | wrong answer | [A cut-off depot's claim on a free lock ousts an earlier claim by the connected majority, if that depot had once held and released the lock](bugs/later-claim-beats-an-earlier-one-on-a-released-lock.md) |
| 1 | wrong answer | [At a leaf, the list of a depot's writes under an urgent prefix has the lane's Tideline-As-Of, but the paced view's content](bugs/list-of-writes-under-an-urgent-prefix-is-older-than-its-as-of.md) |
| 1 | wrong answer | [One long batch on one document of a zone holds up every write to that zone, so a hold that is renewed in time lapses](bugs/long-batch-in-a-zone-makes-other-holds-expire.md) |
| 1 | wrong answer | [While a long batch edits a document whose old deadline passes, the home expires no other hold, and its scans show them](bugs/long-batch-on-an-expiring-document-stops-a-homes-other-expiries.md) |
| 1 | wrong answer | [A worker loses its claim on a job, yet the writes that it made with If-Match of that very claim's version stand, and oust the winner's](bugs/loser-of-a-claim-keeps-the-writes-made-on-its-version.md) |
| 1 | wrong answer | [The loser of a crane renews its own booking, and that gives the winner's final booking a deadline, which takes it](bugs/losers-renewal-expires-the-winners-final-booking.md) |
| 1 | wrong answer | [An entry that is listed as `lost-claim` turns into `expired` when somebody uses its key again, and an epoch makes that final](bugs/lost-claim-turns-into-expired-when-its-key-is-used-again.md) |
| 1 | wrong answer | [A new disk that joined through a returning depot denied its own depot's write](bugs/new-disk-joins-through-a-laggard-and-denies-own-write.md) |
| 1 | wrong answer | [450e2491 starts on an upgraded folder, and leaves its superseded values out](bugs/old-release-opens-a-folder-without-its-lists.md) |
| 1 | wrong answer | [One batch loses its claim, and 40 later writes that raced nothing are quarantined, because its increment happened to create the day's counter](bugs/one-lost-batch-fells-all-that-add-to-its-new-counter.md) |
| 1 | wrong answer | [While one depot runs an older release, a returning depot's epoch still expires renewed holds, though it and the holder's depot are upgraded](bugs/one-older-depot-lets-an-epoch-expire-renewed-holds.md) |
| 1 | wrong answer | [After one depot boots with a slow clock, it shows holds past their deadlines, and so does any depot that reboots later](bugs/one-slow-boot-makes-depots-show-expired-holds-and-spreads-to-right-clocks.md) |
| 1 | wrong answer | [`outcome NAME overwrote` leaves out objects that the depot's values beat, and `kept` leaves out its counters](bugs/outcome-omits-what-a-depot-overwrote.md) |
| 1 | wrong answer | [Once six depots have written one field in turn, with no race at all, an overwritten value comes back as a conflict, and no patch settles it](bugs/overwritten-value-returns-as-a-conflict.md) |
| 1 | wrong answer | [A partial leaf makes a conditional write twice, if the client repeats it after the upstream's disk has been replaced](bugs/partial-leaf-counts-a-repeat-twice-if-its-upstream-lost-its-disk.md) |
| 1 | wrong answer | [A partial leaf that has taken a zone up stops being its home when it changes upstream, and answers a fresh 404 for a hold that it granted as final](bugs/partial-leaf-drops-its-own-grants-when-it-changes-upstream.md) |
| 1 | wrong answer | [A partial leaf forgets a conditional write that it has acknowledged, and answers 404 for it as fresh, after a partition](bugs/partial-leaf-forgets-its-acknowledged-claim-in-a-partition.md) |
| 1 | wrong answer | [Two epochs after a plain write has beaten a partial leaf's conditional write, a read at that leaf neither shows nor lists the acknowledged value](bugs/partial-leaf-forgets-that-its-claims-value-was-beaten.md) |
| 1 | wrong answer | [A partial leaf, or a leaf's urgent prefix, judges a condition without the writes that it has just acknowledged](bugs/partial-leaf-judges-a-condition-without-its-own-writes.md) |
| 1 | wrong answer | [A partial leaf that has lost a prefix lists deleted documents, overwritten values and a false quarantine entry under it](bugs/partial-leaf-lists-wrong-documents-under-a-prefix-it-has-lost.md) |
| 1 | wrong answer | [A partial leaf on a thin link answers a claim with 412, and some seconds later the claim takes effect all the same](bugs/partial-leaf-makes-a-claim-that-it-refused.md) |
| 1 | wrong answer | [After a change of upstream, a partial leaf's conditional write is judged without writes that the leaf shows](bugs/partial-leafs-claim-ignores-tideline-after-at-a-new-upstream.md) |
| 1 | wrong answer | [One `tideline increment`, or one call of the Go client, counts twice and reports success](bugs/paused-client-counts-an-increment-twice.md) |
| 1 | wrong answer | [Two depots both read their rival claims as final](bugs/provisional-claim-reads-as-final.md) |
| 1 | wrong answer | [A put with no condition and no ttl gets the fields and the deadline of the document that its own client had deleted, and expires](bugs/put-gets-a-deleted-documents-fields-and-deadline.md) |
| 1 | wrong answer | [A put that stands shows only some of its fields, or none, once the batch that created its document has lost](bugs/put-shows-half-a-document-when-its-creator-loses.md) |
| 1 | wrong answer | [A put that only respells a number can undo a final claim, a removal or a counter, and erase a conflict](bugs/put-that-respells-a-number-undoes-other-writes.md) |
| 1 | wrong answer | [At a leaf with --urgent, a WAIT that runs out answers 0, though depots have all of its writes](bugs/redis-wait-answers-zero-at-a-leaf-with-urgent-keys.md) |
| 1 | wrong answer | [A depot that has rebooted while cut off shows a hold as alive, and a renewal of it leaves an empty document](bugs/renewal-at-a-rebooted-depot-empties-the-hold-that-it-shows.md) |
| 1 | wrong answer | [A grant that a leaf confirmed with two copies is undone when the home's disk is replaced, and the key is granted again](bugs/reopened-zone-forgets-a-grant-that-a-leaf-holds.md) |
| 1 | wrong answer | [Increments that every depot had seen reset count again, if a cut-off depot misses a renewal and sets the counter](bugs/reset-counter-comes-back-after-a-missed-renewal.md) |
| 1 | wrong answer | [A restored only depot answers old values as fresh, and grants a taken crane again, while a linked leaf shows it a later epoch](bugs/restored-only-depot-says-fresh-behind-its-leaf.md) |
| 1 | wrong answer | [The quarantine entry of a lost claim had values that nobody sent, and retrying it deleted data](bugs/retried-claim-writes-what-nobody-sent.md) |
| 1 | wrong answer | [A depot's lost increment and its later lost set are both retried, and the increment is added to the set that had replaced it](bugs/retried-stocktake-gets-a-sale-that-it-had-replaced.md) |
| 1 | wrong answer | [A superseded value that is retried while it is both listed and still a conflict stays on the list](bugs/retried-superseded-value-stays-listed.md) |
| 1 | wrong answer | [A depot's lost increment and its later lost set are retried by filter, and the increment is added to the set that had replaced it](bugs/retry-by-filter-adds-a-lost-sale-to-the-stocktake-that-followed-it.md) |
| 1 | wrong answer | [The retry of a listed superseded value gets 404, "settled already", if its depot withdraws the conflict just then](bugs/retry-gets-404-while-its-value-is-withdrawn.md) |
| 1 | wrong answer | [A stock of 97 that expires comes back as -3, if the increment reached the swarm after the epoch that took the document](bugs/retry-of-a-lapsed-counter-restores-only-its-late-increment.md) |
| 1 | wrong answer | [A document that was deleted before its deadline is listed as lapsed for good, and a retry by filter brings it back](bugs/retry-of-lapsed-values-brings-back-a-cancelled-booking.md) |
| 1 | wrong answer | [Bringing an expired document back by the runbook gives it a value that had lost a race, and refuses the one that it showed](bugs/retry-of-lapsed-values-restores-the-value-that-had-lost.md) |
| 1 | wrong answer | [A returning depot's epoch still expires a hold that the majority has renewed, if that depot made a plain write to the key while it was away](bugs/returning-depot-that-wrote-to-a-hold-still-expires-it.md) |
| 1 | wrong answer | [An epoch that a returning depot proposes expires holds which the majority has been renewing all along](bugs/returning-depots-epoch-expires-renewed-holds.md) |
| 1 | wrong answer | [Depots that returned together said that they were fresh before they had caught up](bugs/returning-region-says-fresh-while-behind.md) |
| 1 | wrong answer | [`revert --node SHIP` undoes a partial leaf's plain writes, leaves its conditional ones, and reports "0 kept, and 0 that cannot be told"](bugs/revert-of-a-leaf-leaves-its-conditional-writes-without-a-word.md) |
| 1 | wrong answer | [Revert puts the backup's old value over a field in which the mistake beat another depot's good write, once that has moved to its depot's list](bugs/revert-overwrites-a-disputed-field-after-some-epochs.md) |
| 1 | wrong answer | [One read showed part of each of two rival batches, while a peer's claims were being judged](bugs/rival-batches-both-show-in-part.md) |
| 1 | wrong answer | [Putting a document back rewrote the fields that the client's JSON library spelt differently](bugs/saving-a-document-undoes-edits-to-non-ascii-fields.md) |
| 1 | wrong answer | [A put still gets a deleted document's fields and increments, if an increment or a patch had created the key again before it](bugs/second-write-after-a-lost-delete-gets-the-old-fields-and-count.md) |
| 1 | wrong answer | [After a set of 20.0 races an increment, the field shows the increment alone, or refuses all increments as "not a counter", even once it has been put as 20](bugs/set-with-a-point-jams-a-counter.md) |
| 1 | wrong answer | [A leaf or spoke whose clock is up to 30 s slow is never corrected, and its holds are granted again early](bugs/ship-with-a-slow-clock-has-its-holds-granted-twice.md) |
| 1 | wrong answer | [A value that its own depot had written over showed again at other depots, once that depot sifted its backlog](bugs/sift-brings-back-an-overwritten-value.md) |
| 1 | wrong answer | [At a depot that is cut off, a sink whose table has a unique index leaves out each booking that takes a cancelled one's berth, for the whole outage](bugs/sink-at-a-cut-off-depot-leaves-out-a-rebooking.md) |
| 1 | wrong answer | [At sea, after one urgent write, a ship's sink no longer applies an ordinary batch that swaps two unique values, until the link is back](bugs/sink-at-sea-never-swaps-two-rows-after-an-urgent-write.md) |
| 1 | wrong answer | [The sink gives a new booking the owner's columns of the expired one that had its key](bugs/sink-gives-a-new-booking-the-columns-of-the-expired-one.md) |
| 1 | wrong answer | [A sink's row stays out of date for good, though the database allows the change](bugs/sink-never-makes-an-update-that-the-table-allows.md) |
| 1 | wrong answer | [Two depots of one site stay current, with fresh answers and no alarm, while their only hub passes them no change](bugs/site-behind-a-fetching-hub-says-that-it-is-fresh.md) |
| 1 | wrong answer | [In a zone, a small put gets 413 if it replaces a document of 50,000 fields](bugs/small-put-in-a-zone-gets-413-if-it-replaces-a-wide-document.md) |
| 1 | wrong answer | [A superseded value that two depots retry is two writes: it comes back after a client has removed it, or beats its replacement](bugs/superseded-value-retried-twice-comes-back-after-its-removal.md) |
| 1 | wrong answer | [An import reads 12.500 (twelve and a half thousand) as 12.5 without a word, if tabs or bars set the cells apart](bugs/tab-separated-import-reads-thousands-as-fractions.md) |
| 1 | wrong answer | [An import of a tab-separated file drops rows without a word, and gives one row another's number](bugs/tab-separated-import-swallows-rows-between-quote-marks.md) |
| 1 | wrong answer | [One unreadable sector in the list of superseded values made reads leave out the depot's own writes](bugs/unreadable-sector-hides-superseded-values.md) |
| 1 | wrong answer | [After a break of its link, a leaf's watch and live query keep an urgent key's old value for good](bugs/watch-at-an-urgent-leaf-keeps-an-old-document.md) |
| 1 | wrong answer | [On a hung disk, watches and live queries fall silent and go on saying that they are not stale](bugs/watch-says-fresh-while-its-disk-hangs.md) |
| 1 | wrong answer | [At a leaf, a change feed with both kinds of key lacks the leaf's own urgent writes for up to a pace](bugs/wider-feed-ends-without-an-earlier-urgent-write.md) |
| 1 | wrong answer | [A worker that took a job off a queue, and lost it, keeps its next claim on that version if a neighbour took another job meanwhile](bugs/worker-that-lost-a-job-from-a-queue-is-still-paid.md) |
| 1 | wrong answer | [After its home has restarted during an outage, other depots show documents of a zone that the home never had, as final](bugs/zone-shows-a-final-document-that-its-home-never-had.md) |
| 1 | security | [`token new` with `prefix = []` in its settings makes a token for every key](bugs/empty-prefix-setting-makes-a-token-for-every-key.md) |
| 1 | security | [`tideline export | head` or `| grep` again prints a stored control character raw on the operator's terminal](bugs/export-through-a-pipe-commands-the-terminal.md) |
| 1 | security | [A leaf that has already refused a revoked token accepts it again, if it restarts with no link](bugs/leaf-honours-a-revoked-token-again-after-a-restart.md) |
| 1 | security | [A leaf removes depots for good with `members remove --force`, though a leaf must refuse `members remove`](bugs/leaf-removes-a-depot-with-force.md) |
| 1 | security | [A linked leaf goes on honouring a token that its own upstream has revoked, while that upstream is out of touch with a majority](bugs/linked-leaf-honours-a-token-that-its-upstream-revoked.md) |
| 1 | security | [A depot whose certificate every depot knows to be revoked still gets writes, and a new admin token, into the swarm through a leaf](bugs/revoked-depot-writes-into-the-swarm-through-a-leaf.md) |
| 1 | security | [A revoked token went on reading through its open watch](bugs/revoked-token-keeps-reading-through-its-watch.md) |
| 1 | security | [A leaked credential could not be revoked until its depot had joined](bugs/unused-credential-cannot-be-revoked.md) |
| 1 | crash or hang | [A depot with a new disk, on a healthy link, refuses every client until a third depot's backlog has crossed a thin uplink](bugs/another-depots-backlog-keeps-a-new-disk-shut.md) |
| 1 | crash or hang | [A depot deletes nothing of the fetches that newer epochs have overtaken. They fill its disk, and it then never rejoins by itself](bugs/broken-fetches-fill-the-disk-and-stop-a-rejoin.md) |
| 1 | crash or hang | [Ten seconds of too many ?at=home reads block a home's thin uplink for minutes after every reader has been refused, and its own writes with it](bugs/burst-of-reads-blocks-a-homes-thin-link-for-minutes.md) |
| 1 | crash or hang | [Conditional writes to one busy document got slower with each, until a cut-off depot refused all writes](bugs/busy-document-with-claims-stops-a-cut-off-depot.md) |
| 1 | crash or hang | [Claims on a version get ever slower, if batches add to a tally in the document and plain patches remove a field](bugs/claims-get-ever-slower-beside-plain-removals-and-a-batches-tally.md) |
| 1 | crash or hang | [Claims on a version get ever slower, if they alternate with conditional removals that name none](bugs/claims-get-ever-slower-beside-removals-that-name-no-version.md) |
| 1 | crash or hang | [A command, or the Go client, takes two minutes to notice a paused node, and four to give up](bugs/command-waits-two-minutes-for-a-paused-node.md) |
| 1 | crash or hang | [At a depot whose disk hangs in its syncs, a request to compact is still not answered, though `disk_failed` is raised](bugs/compaction-still-hangs-on-a-hung-disk.md) |
| 1 | crash or hang | [One conflict on a document with many fields stopped a returning depot's writes for a minute](bugs/conflict-on-a-wide-document-stalls-a-return.md) |
| 1 | crash or hang | [A counter that is added to with If-Match, in a document that is put back with If-Match and a ttl, costs its node more each time. It is never deleted](bugs/counter-beside-conditional-puts-gets-slower-each-time.md) |
| 1 | crash or hang | [Depots behind NAT never again dial their --peer once the hub that had that address has been removed](bugs/depot-never-dials-the-hub-that-replaced-a-removed-one.md) |
| 1 | crash or hang | [On a disk that could make no new files, a node took writes into memory without bound](bugs/disk-out-of-inodes-exhausts-memory.md) |
| 1 | crash or hang | [A read a minute at a home that is out of touch makes a full leaf ignore its pace and its budget's spreading, and spend its month in minutes](bugs/failed-requests-to-an-absent-home-spend-a-leafs-month.md) |
| 1 | crash or hang | [Writes to a zone that come by way of another depot have no bound on their memory at the home, which passes 4 GiB](bugs/forwarded-writes-exhaust-a-homes-memory.md) |
| 1 | crash or hang | [A batch that only checks a version gets ever slower, if other batches add to a tally in that document](bugs/guards-on-a-version-get-ever-slower-beside-a-batches-tally.md) |
| 1 | crash or hang | [A key of a zone that is held, counted in and released costs its home more each time](bugs/hold-with-a-counter-gets-slower-in-a-zone.md) |
| 1 | crash or hang | [An ordinary key that is claimed with a ttl and released costs its node more each time](bugs/hold-with-a-ttl-gets-slower-each-time.md) |
| 1 | crash or hang | [A bug that is filed as fixed is back: with a hung disk, /metrics does not answer (D13; journal/bugs/hung-disk-hangs-writes-status-and-metrics.md)](bugs/hung-disk-hangs-metrics-again.md) |
| 1 | crash or hang | [At a depot whose disk hangs, requests for another depot's zone, and the lists kept aside, get no answer for as long as the hang lasts](bugs/hung-disk-hangs-requests-for-other-depots-zones.md) |
| 1 | crash or hang | [If the first call that meets a hung disk is a read, every write hangs with no answer, and the node says that all is well](bugs/hung-read-holds-every-write-with-no-alarm.md) |
| 1 | crash or hang | [While some depots run 450e2491, an upgraded depot refuses their lapsed lists, and every backup there waits for 30 s and warns that it is short](bugs/lapsed-lists-are-refused-all-through-the-upgrade-from-450e2491.md) |
| 1 | crash or hang | [One large conditional patch was acknowledged, and then crashed its node at every start](bugs/large-conditional-patch-crashes-the-node-for-good.md) |
| 1 | crash or hang | [A large write over TLS on a thin link with a deep queue is given up as "silent" while its bytes are still crossing](bugs/large-write-on-a-thin-link-is-given-up-as-silent.md) |
| 1 | crash or hang | [After a zone is moved and its old home is closed, as the guide says, a linked leaf can neither write to the zone nor read it at home until its next update](bugs/leaf-cannot-reach-a-zone-whose-old-home-has-closed.md) |
| 1 | crash or hang | [After its link has stalled for two seconds, a leaf never gets another update, though the link is up and healthy](bugs/leaf-gets-no-more-updates-after-a-short-stall-of-its-link.md) |
| 1 | crash or hang | [After a zone is moved and its old home is closed, a linked leaf whose budget is putting off an epoch cannot write to the zone for hours](bugs/leaf-on-a-budget-cannot-reach-a-zone-whose-old-home-has-closed.md) |
| 1 | crash or hang | [A zone of one document, written 70 times a second, takes no writes from a ship at 64 kbit/s for over a minute while it is moved there](bugs/move-of-a-busy-zone-over-a-thin-link-shuts-it-for-minutes.md) |
| 1 | crash or hang | [After a counter's document is deleted once with If-Match, every later patch or put of that field costs more than the one before](bugs/number-gets-slower-to-set-after-one-conditional-delete-of-its-counter.md) |
| 1 | crash or hang | [Half way through an upgrade, a depot on the old release whose disk is replaced stays `rejoining`, with every depot in touch](bugs/old-depots-new-disk-stays-rejoining-during-an-upgrade.md) |
| 1 | crash or hang | [One depot of three with a full disk stops the healthy majority from compacting for five minutes, if over 4 KiB of documents have expired](bugs/one-full-disk-stops-compaction-once-documents-expire.md) |
| 1 | crash or hang | [One large write could take a hub's depots offline, or never leave a depot on a thin uplink](bugs/one-large-write-wedges-slow-links.md) |
| 1 | crash or hang | [One small query stopped all other scans for minutes, even after its client had gone](bugs/one-query-stops-all-scans.md) |
| 1 | crash or hang | [One query of 62 KB, with only a read token, took a node past 4 GiB](bugs/one-query-takes-gigabytes.md) |
| 1 | crash or hang | [One batch of 79 kB, sent straight to its home, takes that node to nearly 4 GiB](bugs/one-small-batch-exhausts-a-homes-memory.md) |
| 1 | crash or hang | [A depot that takes a few large writes on a thin uplink stops the whole swarm's compaction until they have crossed](bugs/one-thin-uplink-holds-up-every-epoch.md) |
| 1 | crash or hang | [A partial leaf that lacks over 32 MB of changes downloads the same 32 MB again and again, as fast as its link goes](bugs/partial-leaf-downloads-a-large-update-for-ever.md) |
| 1 | crash or hang | [At a linked partial leaf that has used under 3% of its budget, a read-and-If-Match loop gets 412 for hours, though nobody else writes the key any more](bugs/partial-leaf-on-a-budget-gets-412-for-hours-for-the-version-it-shows.md) |
| 1 | crash or hang | [A partial leaf that goes on editing a document whose creation only its dead upstream had answers 503 for it, and for scans, until the next epoch](bugs/partial-leaf-still-refuses-a-dead-upstreams-document-that-it-keeps-editing.md) |
| 1 | crash or hang | [A burst of conditional batches at one partial leaf takes its upstream past 4 GiB](bugs/partial-leafs-claims-exhaust-its-upstreams-memory.md) |
| 1 | crash or hang | [A partial leaf that has only patched a document with a deadline stays offline for as long as its old upstream is away](bugs/patch-of-a-hold-keeps-a-partial-leaf-offline-while-its-old-upstream-is-away.md) |
| 1 | crash or hang | [A node stops dialling a --peer for good once that name has led back to the node itself](bugs/peer-name-that-once-led-to-the-node-itself-is-never-dialled-again.md) |
| 1 | crash or hang | [A cut-off depot that sent plain batches to a recently created document got slower with each, and refused writes within minutes](bugs/plain-batches-stop-a-cut-off-depot.md) |
| 1 | crash or hang | [Reads with ?at=home take no turn, so a burst of them takes a node past 4 GiB. So do pages of lapsed values (--lapsed)](bugs/reads-at-a-home-exhaust-its-memory.md) |
| 1 | crash or hang | [One small ?at=home read a second makes a partial leaf ignore its pace and spend its whole month's budget at once, after which it takes no updates](bugs/reads-at-home-spend-a-partial-leafs-month-in-minutes.md) |
| 1 | crash or hang | [On a hung disk, Redis WAIT is never answered, whatever its timeout](bugs/redis-wait-hangs-on-a-hung-disk.md) |
| 1 | crash or hang | [A client that tries once a second for a lock that is taken makes a partial leaf spend its whole month's budget at once, after which it takes no updates](bugs/refused-claims-spend-a-partial-leafs-month-in-a-minute.md) |
| 1 | crash or hang | [While some voters are away, a removal that takes the swarm's majority away gets 200 with no --force. If they are gone for good, so is compaction](bugs/removal-that-leaves-no-majority-is-allowed.md) |
| 1 | crash or hang | [After a new disk and a restart, a swarm with every voter in touch never compacted again](bugs/replaced-disks-stop-compaction-for-good.md) |
| 1 | crash or hang | [While depots' clients keep asking for a ship's zone, the ship is slow to link again: it closes one new link after another for a "bad frame"](bugs/requests-for-a-ships-zone-break-its-new-links.md) |
| 1 | crash or hang | [After a restart, a leaf whose budget is spent refuses its feed for want of urgent writes, though it has never made one](bugs/restart-shuts-the-feed-of-a-ship-that-never-wrote-an-urgent-key.md) |
| 1 | crash or hang | [A ship that is restored from a depot's backup stays `rejoining` and stale, and `status --wait` never returns, if some of its values lapsed before the backup and some after](bugs/ship-that-is-restored-from-a-backup-stays-rejoining.md) |
| 1 | crash or hang | [After a leaf that is a home has moved to its second upstream, the first cannot reach its zone for nearly two minutes, though every other depot can](bugs/ships-zone-is-shut-at-its-old-upstream-for-two-minutes.md) |
| 1 | crash or hang | [A PostgreSQL sink stands still for minutes when many documents expire together](bugs/sink-stands-still-for-minutes-when-many-holds-expire-on-postgresql.md) |
| 1 | crash or hang | [A site of three depots with a backlog on a thin uplink stops the whole swarm's compaction, if they dial one hub](bugs/site-of-three-that-dials-one-hub-holds-up-every-epoch.md) |
| 1 | crash or hang | [A depot with a backlog on a thin uplink still stops the whole swarm's compaction, if a second depot shares its site](bugs/site-of-two-on-a-thin-uplink-holds-up-every-epoch.md) |
| 1 | crash or hang | [A site of two depots with a backlog on a thin uplink still stops the whole swarm's compaction, if the depots dial one hub](bugs/site-of-two-that-dials-one-hub-holds-up-every-epoch.md) |
| 1 | crash or hang | [A document that is held with a ttl, edited and then confirmed with ttl=never costs its node more each time. It is never deleted](bugs/slot-that-is-held-and-confirmed-gets-slower-each-time.md) |
| 1 | crash or hang | [A linked partial leaf whose budget is spent refuses every plain write to a key that it has claimed, for the rest of the month](bugs/spent-budget-locks-a-claimed-key-for-the-month.md) |
| 1 | crash or hang | [A counter that is put, incremented and deleted with If-Match takes ten to twenty times as long by its hundredth round, and that grows with the square](bugs/tally-that-is-put-and-drained-gets-much-slower-each-time.md) |
| 1 | crash or hang | [A depot on a very thin uplink could lose its links, and never get one back](bugs/thin-uplink-drowns-in-handshakes.md) |
| 1 | crash or hang | [A healthy depot can no longer get an epoch while two of its three hubs are on thin links, though five voters of seven hold every write](bugs/two-slow-hubs-keep-a-healthy-majority-from-an-epoch.md) |
| 1 | crash or hang | [About three million claimed keys between two epochs took every node past 4 GiB, and again after each restart](bugs/undecided-claims-exhaust-every-nodes-memory.md) |
| 1 | crash or hang | [The upgrade runbook's loop stops at its first depot if that has lost some races in an outage: `status --wait` does not return, with no alarm](bugs/upgrade-stops-at-its-first-depot-after-an-outage.md) |
| 1 | crash or hang | [A partial leaf with urgent prefixes never serves those keys again, once its certificate's prefixes have changed under them](bugs/urgent-keys-are-shut-for-good-after-a-change-of-prefixes.md) |
| 1 | crash or hang | [After a short outage, clients that wait for copies keep their depot's writes from leaving it, for as long as they write](bugs/waiting-for-copies-stops-a-thin-uplink-for-good.md) |
| 1 | crash or hang | [On a link of 40 kbit/s, a watch with documents is cut in the middle of a large one, each time, and so shows nothing more](bugs/watch-on-a-thin-link-never-gets-past-a-large-document.md) |
| 1 | crash or hang | [After one conflict on a document with many fields, each read of it at the losing depot took half a minute](bugs/wide-document-with-superseded-values-hangs-reads.md) |
| 1 | crash or hang | [A depot on a thin uplink still stops the whole swarm's compaction, if it takes its backlog in the seconds after it opens a ballot](bugs/writes-that-follow-a-ballot-on-a-thin-uplink-hold-up-every-epoch.md) |
| 1 | crash or hang | [A zone that is moved to a linked leaf whose budget is putting off an epoch takes no writes anywhere for hours, and cannot be moved back](bugs/zone-moved-to-a-leaf-on-a-budget-is-shut-for-hours.md) |
| 1 | crash or hang | [A zone that is moving to a leaf whose budget is spent takes no writes for the rest of the month, if the leaf restarts before it has taken it up](bugs/zone-moved-to-a-leaf-that-restarts-is-shut-for-the-month.md) |
| 1 | broken promise | [Builds that could not work together claimed the same versions, and no test noticed a change to the merge](bugs/builds-that-cannot-work-together-claim-one-version.md) |
| 1 | broken promise | [A batch with a condition stood in part, if another depot deleted one of its documents](bugs/conditional-batch-stands-in-part.md) |
| 1 | broken promise | [A batch with a condition stands in part, if a deadline that it had not seen takes one of its documents](bugs/deadline-tears-a-provisional-batch.md) |
| 1 | broken promise | [A hub on a copy from the first day went on denying its own writes, after it had been shown them](bugs/hub-on-a-first-day-copy-denies-its-own-writes.md) |
| 1 | broken promise | [A depot on an old disk answered at once, and denied its own final writes](bugs/old-disk-answers-before-it-has-caught-up.md) |
| 1 | broken promise | [Two voters on old copies of their disks gave an epoch a second successor](bugs/two-restored-voters-fork-the-swarm.md) |
| 1 | broken promise | [During an upgrade a depot calls its sound disk damaged, and lists of lapsed values then answer 503](bugs/upgrade-calls-a-sound-disk-damaged-and-refuses-lapsed-lists.md) |
| 1 | broken promise | [After one more restart, vouching made a voter sure although it had forgotten a vote](bugs/vouching-after-a-restart-trusts-a-forgotten-vote.md) |
| 2 | lost data | [Superseded values that only a backup has are dropped if it is restored at another depot](bugs/backups-unsent-superseded-values-are-dropped.md) |
| 2 | lost data | [A retry by filter drops a value in favour of the one that it had replaced, if its writer's clock was behind](bugs/bulk-retry-drops-a-value-for-the-one-that-it-replaced.md) |
| 2 | lost data | [A retry by filter wrote an older value over a newer one that had been retried before the older arrived](bugs/bulk-retry-erases-a-value-retried-earlier.md) |
| 2 | lost data | [`carry-over` drops the forked side's increment of a lapsed counter, if the kept side added as much](bugs/carry-over-drops-a-lapsed-counter-that-both-sides-raised-equally.md) |
| 2 | lost data | [Carry-over keeps only one of a key's quarantine entries that have equal values, so confirmed increments are in no list](bugs/carry-over-drops-equal-quarantine-entries.md) |
| 2 | lost data | [Carry-over neither adds nor lists the forked side's increments of a lapsed counter, if f4a07a2b put it on the list](bugs/carry-over-drops-the-increments-of-a-counter-that-an-older-release-listed.md) |
| 2 | lost data | [`carry-over` neither makes nor lists the renewal of a zone's hold, and lists a zone's holds with no deadline](bugs/carry-over-drops-the-renewal-of-a-zones-hold.md) |
| 2 | lost data | [`carry-over` from a leaf that lagged deletes the listing in which its depot's increments wait](bugs/carry-over-from-a-leaf-deletes-the-listing-of-a-depots-waiting-increments.md) |
| 2 | lost data | [`carry-over` writes over a hold that the kept side had renewed, if it had expired on the forked side and was claimed there](bugs/carry-over-gives-away-a-hold-that-the-kept-side-had-renewed.md) |
| 2 | lost data | [Carry-over lists none of a leaf's lapsed values if --from is a URL, and none that no epoch has taken yet if it is a backup](bugs/carry-over-leaves-out-lapsed-values.md) |
| 2 | lost data | [If both sides of a fork made a conditional write on one version, and wrote equal values, carry-over drops the forked side's and lists nothing](bugs/carry-over-lets-two-claims-on-one-version-stand.md) |
| 2 | lost data | [`carry-over` loses the value of a document that expired on the forked side, if its key was used again there](bugs/carry-over-still-loses-a-lapsed-value-if-its-key-was-used-again.md) |
| 2 | lost data | [`carry-over` deletes for good a document that had only expired on the forked side](bugs/carry-over-turns-an-expiry-into-a-delete-and-keeps-no-lapsed-value.md) |
| 2 | lost data | [Carry-over writes over a field that the kept side has removed, and deletes a document that the kept side has changed in that way](bugs/carry-over-undoes-the-kept-sides-removal.md) |
| 2 | lost data | [A depot whose clock stood still while it was off gives its writes too short a `ttl`](bugs/clock-that-stood-still-shortens-a-ttl.md) |
| 2 | lost data | [A clock that was slow by under 30 s lost a write with a short `ttl`, with no alarm](bugs/clock-under-30-s-slow-loses-a-ttl-write.md) |
| 2 | lost data | [Once a depot was closed, its superseded values were on one disk for good, and the list read as empty when that disk went](bugs/closed-depots-beaten-values-have-one-copy.md) |
| 2 | lost data | [A depot that knows that its log has gone, and cannot make another, goes on acknowledging writes](bugs/depot-acknowledges-writes-after-its-folder-has-gone.md) |
| 2 | lost data | [A new depot that is seeded from the backup of a depot on `450e2491` takes over that one's superseded values once it is closed, and its clients' writes destroy them](bugs/depot-seeded-in-the-upgrade-takes-over-a-closed-depots-values.md) |
| 2 | lost data | [At a home whose clock is fast, `EXPIREAT` deletes a zone's document, and its values are in no list](bugs/fast-clock-still-turns-expireat-into-a-delete-in-a-zone.md) |
| 2 | lost data | [At a depot whose clock is fast, Redis's `EXPIREAT` deletes a document, and its values are in no list](bugs/fast-clock-turns-a-redis-expireat-into-a-delete-and-keeps-no-value.md) |
| 2 | lost data | [Five fast clocks of eleven destroy live documents, with every depot in touch](bugs/five-fast-clocks-of-eleven-destroy-live-documents.md) |
| 2 | lost data | [A write that damage took at its depot, and that a returning depot still holds, ends neither shown nor listed](bugs/given-up-write-is-dropped-behind-a-claim-that-loses.md) |
| 2 | lost data | [A hole in the middle of the log hid the loss of its last writes](bugs/hole-in-the-log-hides-the-loss-of-its-end.md) |
| 2 | lost data | [A depot dropped its copy of another's superseded values by its own `--keep-superseded`, and the owner never sent them again](bugs/keeper-drops-its-copy-by-its-own-setting.md) |
| 2 | lost data | [After a take-over, a late grant is neither counted nor quarantined if the successor's document happens to read the same](bugs/late-grants-vanish-if-the-successor-granted-the-same.md) |
| 2 | lost data | [A zone's late increment of a key that the old home had just deleted is in no list, if an epoch folds both before the new home has surveyed them](bugs/late-increment-of-a-deleted-counter-is-in-no-list.md) |
| 2 | lost data | [A zone's late grant that removes a field is in no list if the old home also set a value in that document](bugs/late-removal-of-a-field-is-in-no-list.md) |
| 2 | lost data | [If a zone's old home removes a field too late, and its successor sets that field, the removal is in no list once an epoch has folded it](bugs/late-removal-that-an-epoch-folded-is-unlisted-if-the-successor-set-the-field.md) |
| 2 | lost data | [If a zone's old home removes a counter and counts afresh, too late, the removal is still in no list once an epoch has folded it](bugs/late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch.md) |
| 2 | lost data | [A leaf with a sound disk silently loses a plain write of its own, if it gave up --urgent at an upstream that then dies and is removed](bugs/leaf-drops-its-own-write-after-its-last-urgent-prefix-has-gone.md) |
| 2 | lost data | [A full leaf loses half of its put, if its upstream wrote that field again, or deleted the document, before it was revoked](bugs/leaf-loses-half-of-its-put-if-its-revoked-upstream-wrote-the-field-again.md) |
| 2 | lost data | [After a refound, a partial leaf that is one epoch ahead of the surviving depots can neither follow nor refound, so its acknowledged writes never land](bugs/leaf-on-a-later-epoch-can-never-follow-a-refound.md) |
| 2 | lost data | [A full leaf still loses half of its put when its upstream is revoked, if it has also edited a document that only that upstream had created](bugs/leaf-still-loses-half-of-its-put-when-its-upstream-is-revoked.md) |
| 2 | lost data | [A full leaf's delete, or removal of a field, is undone if its upstream had done the same and is then revoked](bugs/leafs-delete-is-lost-if-its-revoked-upstream-had-deleted-it-too.md) |
| 2 | lost data | [The leaves of a swarm that is restored to an earlier epoch send no writes, and raise no alarm](bugs/leaves-of-a-restored-depot-are-stranded-with-no-alarm.md) |
| 2 | lost data | [A swarm's only depot lost every document to one bad sector in its snapshot's index](bugs/lone-depot-loses-everything-with-its-index.md) |
| 2 | lost data | [A swarm's only depot lost acknowledged writes to one flipped bit in its snapshot](bugs/lone-depot-loses-writes-to-one-flipped-bit.md) |
| 2 | lost data | [Writes that the disk could not read for over fifteen seconds were given up, and did not come back when it could](bugs/long-read-error-loses-sound-writes.md) |
| 2 | lost data | [A conditional write that lost was listed without its removal of a counter, so a retry left the counter in place](bugs/losing-write-omits-the-counter-that-it-removed.md) |
| 2 | lost data | [If a depot on 450e2491 removes a zone's counter and counts afresh, the removal is in no list, and the retry adds to the old total](bugs/older-depots-reset-of-a-zones-counter-is-in-no-list.md) |
| 2 | lost data | [One bad bit in an old table made a depot throw away its sound later tables](bugs/one-bad-bit-discards-sound-last-copies.md) |
| 2 | lost data | [A depot whose clock is right takes the time of two slow neighbours, and is sure of it](bugs/outvoted-depot-is-sure-of-a-slow-time.md) |
| 2 | lost data | [A value that lost to an object is destroyed when its own depot increments a member of that object](bugs/own-depots-increment-of-a-member-erases-its-beaten-value.md) |
| 2 | lost data | [A value that lost to an object is destroyed when its own depot patches a member of that object](bugs/own-depots-patch-of-a-member-erases-its-beaten-value.md) |
| 2 | lost data | [A read error that passes destroys, for good, all the lapsed values that an epoch took at a depot which is the whole swarm](bugs/passing-read-error-destroys-a-lone-depots-lapsed-values.md) |
| 2 | lost data | [A postponed deadline lets expiry take writes that were made in sight of a longer one](bugs/postponement-makes-later-writes-due.md) |
| 2 | lost data | [Behind a proxy that redirected, the Go client and the command line reported writes that were never made](bugs/redirect-turns-a-write-into-a-read-that-succeeds.md) |
| 2 | lost data | [A refound on a backup that was taken just after an earlier refound makes no new swarm, so one epoch gets two successors](bugs/refound-from-a-backup-forks-the-swarm.md) |
| 2 | lost data | [A removed depot that returned under a new name set its own superseded values aside, and no node listed them any more](bugs/renamed-depot-hides-its-superseded-values.md) |
| 2 | lost data | [A removed ship that is given a new name, as its alarm says, never hands in another write, if it is partial or they are urgent](bugs/renamed-leaf-can-never-hand-in-its-partial-or-urgent-writes.md) |
| 2 | lost data | [Renewing or deleting a document erases the entry of an expired creation that had merged with it](bugs/renewal-erases-the-listed-half-of-a-document.md) |
| 2 | lost data | [After a restore, the writes that only the backup had were in one file, were not counted as unshared, and could be lost with no report](bugs/restored-writes-are-neither-counted-nor-protected.md) |
| 2 | lost data | [To "restore" a lost delete from `outcome`, or from the console's Outcome page, deleted the live document](bugs/restoring-a-lost-value-from-the-outcome-deletes-the-document.md) |
| 2 | lost data | [Restoring one superseded member of an object erased the object's other superseded members](bugs/restoring-one-beaten-field-erases-its-siblings.md) |
| 2 | lost data | [A retry by filter leaves the older of two lost values, if its depot's fast clock was mended between them](bugs/retry-by-filter-leaves-the-older-value-after-a-clock-is-mended.md) |
| 2 | lost data | [A retry erases increments that an earlier double retry had restored to the same counter](bugs/retry-erases-increments-that-a-double-retry-restored.md) |
| 2 | lost data | [A zone's late increment is listed as the old home's total, so its retry erases the successor's increments](bugs/retry-of-a-late-increment-erases-the-successors-increments.md) |
| 2 | lost data | [The retry of a zone's late increment of a new key still erases the successor's increments, if an epoch folded it before the new home saw it](bugs/retry-of-a-late-increment-still-erases-others-after-an-epoch.md) |
| 2 | lost data | [A retry or discard of expired increments takes their whole total, so a document that was renewed comes back without it](bugs/retry-of-expired-increments-takes-the-due-ones.md) |
| 2 | lost data | [`revert --node DEPOT` still deletes a partial leaf's claim if the depot took it on f4a07a2b, so a crane is granted twice](bugs/revert-still-deletes-a-ships-claim-from-before-the-upgrade.md) |
| 2 | lost data | [A depot with a right clock cuts its own deadlines short when its neighbours' slow clocks are mended](bugs/right-clocks-deadline-is-brought-forward.md) |
| 2 | lost data | [A depot with a right clock followed two slow ones of four, and lost a write with a short `ttl`](bugs/right-depot-follows-a-slow-minority-and-loses-a-ttl-write.md) |
| 2 | lost data | [A shorter deadline from another depot destroys a write whose `ttl` a slow clock had cut short](bugs/rival-deadline-takes-a-slow-clocks-write.md) |
| 2 | lost data | [The sink resets the columns of a renewed hold, if two depots had once put that same document](bugs/sink-wipes-the-columns-of-a-renewed-hold-that-two-depots-had-put.md) |
| 2 | lost data | [A patch at a depot whose clock was slow vanished, with the permanent value that it replaced](bugs/slow-clock-writes-into-a-cleared-document.md) |
| 2 | lost data | [Two depots with slow clocks become sure of the time on meeting a third that contradicts them](bugs/slow-depots-bear-each-other-out.md) |
| 2 | lost data | [Two slow depots that have no vote pass for most of the voters, and become sure of the time](bugs/slow-depots-without-a-vote-pass-for-a-majority.md) |
| 2 | lost data | [A slow batch was acknowledged and never showed, if damage or an epoch had taken its document meanwhile](bugs/slow-write-edits-a-document-that-has-gone.md) |
| 2 | lost data | [A slow batch set its deadlines by a clock that had been corrected meanwhile, and nothing postponed them](bugs/slow-write-keeps-a-corrected-clock.md) |
| 2 | lost data | [An epoch at a sole voter whose clock was ahead deleted every document whose deadline that clock had passed](bugs/sole-voter-with-a-fast-clock-expires-live-documents.md) |
| 2 | lost data | [`status --wait` returns at a depot that holds the only copy of a write, and replacing its disk then destroys that write](bugs/status-wait-passes-the-only-copy-of-a-given-up-write.md) |
| 2 | lost data | [Two fast clocks of five destroy live documents everywhere, once two right depots are offline](bugs/two-fast-clocks-of-five-destroy-live-documents.md) |
| 2 | lost data | [Two fast clocks of five hide live documents and free a live hold, while two right depots are offline](bugs/two-fast-clocks-of-five-free-a-live-hold.md) |
| 2 | lost data | [A plain write to a lease that several cut-off depots claim can end neither shown nor listed](bugs/value-in-a-contested-lease-is-neither-shown-nor-listed.md) |
| 2 | lost data | [In two rare races, an acknowledged value ended up neither shown nor listed](bugs/value-vanishes-from-the-quarantine.md) |
| 2 | lost data | [A deadline from a slow clock is never postponed if a later verdict brings it back into force](bugs/verdict-brings-back-a-slow-deadline.md) |
| 2 | lost data | [Half way through an upgrade, `members vouch --all` vouches for a depot that was restored from a backup, and the swarm forks](bugs/vouch-all-forks-the-swarm-during-an-upgrade.md) |
| 2 | lost data | [A damaged depot gave up a write that then reached another depot, and the replicas differed](bugs/write-given-up-though-a-depot-holds-it.md) |
| 2 | lost data | [A write that raced a deadline vanished by the deadline of a claim that lost](bugs/write-vanishes-by-a-lost-claims-deadline.md) |
| 2 | lost data | [A write is answered 200 with copies 5 while its value is on two disks, and the loss of those two loses it for good](bugs/write-with-five-copies-is-lost-with-two-disks.md) |
| 2 | wrong answer | [At a depot that has rebooted while cut off, a batch that puts a hold and claims another key loses, if that hold was renewed elsewhere](bugs/batch-at-a-rebooted-depot-falls-to-a-renewal-of-its-hold.md) |
| 2 | wrong answer | [A batch in a zone is granted though one of its increments overflows, if a later one takes the sum back](bugs/batch-in-a-zone-passes-an-increment-that-overflows.md) |
| 2 | wrong answer | [A busy document's cached form could give another read, or another write, than the whole document](bugs/cached-document-differs-from-the-whole-one.md) |
| 2 | wrong answer | [A document that was deleted before its deadline stays listed as lapsed if its epitaph has gone, and a retry brings it back](bugs/cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused.md) |
| 2 | wrong answer | [Carry-over creates again, as a bare counter, a document that a client of the kept side deletes while it runs](bugs/carry-over-brings-back-a-document-deleted-meanwhile.md) |
| 2 | wrong answer | [Carry-over doubles a counter that lapsed before the fork, if each side has retried it](bugs/carry-over-doubles-a-lapsed-counter-that-both-sides-retried.md) |
| 2 | wrong answer | [`carry-over --base` gives a new booking the fields that the kept side wrote to the cancelled one](bugs/carry-over-gives-a-new-booking-the-fields-of-the-cancelled-one.md) |
| 2 | wrong answer | [With --base, carry-over adds half of a forked side's increments to a counter, if they sum to nothing across some epochs](bugs/carry-over-miscounts-a-counter-that-came-back.md) |
| 2 | wrong answer | [`carry-over` holds back a counter that only the forked side had, and says that the kept side has its increments too](bugs/carry-over-says-the-kept-side-has-a-counter-that-it-never-had.md) |
| 2 | wrong answer | [A node showed changes that needed a long judgement, but did not pass them on if their sender had gone](bugs/changes-judged-in-a-job-are-not-passed-on.md) |
| 2 | wrong answer | [A claim on an expired document lost at once, to a renewal that its own depot had seen deleted](bugs/claim-falls-to-a-renewal-that-was-deleted.md) |
| 2 | wrong answer | [A claim from a depot whose clock is ahead displaces a final hold that has not expired, until the next epoch](bugs/claim-from-a-fast-clock-displaces-a-live-hold.md) |
| 2 | wrong answer | [A claim on an empty key was acknowledged, and lost at once to a creation that had gone](bugs/claim-is-acknowledged-and-lost-to-a-creation-that-is-gone.md) |
| 2 | wrong answer | [A claim on two fields was acknowledged and lost at once, if another depot's clock was slightly slow](bugs/claim-on-two-fields-is-acknowledged-and-lost.md) |
| 2 | wrong answer | [A late claim on a lost claim's version stands, if that one and a later claim of its depot have been discarded, and sixteen in all since](bugs/claim-outlasts-the-first-of-two-discarded-claims.md) |
| 2 | wrong answer | [A claim on an empty key lost, though nobody else wanted the key](bugs/claim-with-no-rival-loses.md) |
| 2 | wrong answer | [One `tideline increment` still counts twice at a node that lost its disk, if the node restarts once more before the repeat comes](bugs/client-counts-twice-at-a-new-disk-that-has-restarted.md) |
| 2 | wrong answer | [One increment counts twice at a node that lost its disk, if its clock is put forward and it restarts before the repeat comes](bugs/client-counts-twice-at-a-new-disk-whose-clock-was-put-forward.md) |
| 2 | wrong answer | [The Go client and the commands report a plain 401 for a write that was made](bugs/client-reports-a-refusal-for-a-write-that-was-made.md) |
| 2 | wrong answer | [A clock that was fast by under 30 s took a live, final hold, with no alarm](bugs/clock-under-30-s-fast-takes-a-live-hold.md) |
| 2 | wrong answer | [A batch on a wide document could answer with another document's version, or merge otherwise than its edits in turn](bugs/combined-batch-answers-with-another-version.md) |
| 2 | wrong answer | [In two corners, a compaction changed what a document showed](bugs/compaction-changes-a-document.md) |
| 2 | wrong answer | [A compaction changes which of two values shows, after both were retried by filter](bugs/compaction-changes-a-value-that-was-retried-in-bulk.md) |
| 2 | wrong answer | [A document's link to its quarantine entries also lists other keys'](bugs/console-leads-from-a-key-to-other-keys-entries.md) |
| 2 | wrong answer | [The console says "No entry matches" of values that other depots keep aside](bugs/console-lists-only-its-own-depots-kept-values.md) |
| 2 | wrong answer | [The console's retry of two lapsed values of one key leaves the older](bugs/console-restores-the-older-of-two-lapsed-values.md) |
| 2 | wrong answer | [The console says that an epoch holds a document which only its home has](bugs/console-says-that-an-epoch-holds-a-grant.md) |
| 2 | wrong answer | [A depot started from a copy of a failing disk showed a refused write in place of an acknowledged one](bugs/copy-of-a-failing-disk-splits-the-replicas.md) |
| 2 | wrong answer | [A cut-off depot whose clock is set up to 30 s ahead reads a live hold as absent, and grants it again](bugs/cut-off-depot-gives-away-a-live-hold-if-its-clock-is-set-under-30-s-ahead.md) |
| 2 | wrong answer | [After damage, a cut-off depot answers writes to a document as if its own earlier writes to it had never been](bugs/damaged-depot-judges-writes-as-if-its-own-had-never-been.md) |
| 2 | wrong answer | [If damage takes lapsed values at a swarm's only depot, its list passes for whole](bugs/damaged-spool-leaves-a-lone-depots-list-short.md) |
| 2 | wrong answer | [If two depots retry one entry, what the second depot then deletes, removes or resets comes back](bugs/delete-after-a-double-retry-is-undone.md) |
| 2 | wrong answer | [A delete brought back, for good, values that had expired](bugs/delete-brings-back-an-expired-creation.md) |
| 2 | wrong answer | [A deleted document stays if two depots had retried it, and a conditional batch has edited the other's copy](bugs/delete-misses-a-twin-that-a-batch-edited.md) |
| 2 | wrong answer | [A plain delete of a busy document quarantined batches that it had seen](bugs/delete-of-an-abridged-document-fells-batches.md) |
| 2 | wrong answer | [A depot that is restored after its old disk has spoken of a homecoming lists overwritten values as superseded for good](bugs/depot-restored-after-its-word-on-a-homecoming-lists-overwritten-values.md) |
| 2 | wrong answer | [A depot that is slow to reach an epoch calls itself fresh while it lacks changes that are over 30 s old](bugs/depot-that-swaps-late-is-fresh-before-it-has-caught-up.md) |
| 2 | wrong answer | [Depots whose only way to the majority was a neighbour that had fallen far behind still said that they were fresh](bugs/depots-behind-a-lagging-neighbour-say-fresh.md) |
| 2 | wrong answer | [Depots whose only hub could not store changes said that they were fresh](bugs/depots-behind-a-stuck-hub-say-fresh.md) |
| 2 | wrong answer | [Settling a quarantine entry brings a deleted document back, if two depots had retried the same increments](bugs/discard-brings-back-a-deleted-counter-document.md) |
| 2 | wrong answer | [Increments that an operator had discarded returned to the quarantine](bugs/discarded-increments-are-listed-again.md) |
| 2 | wrong answer | [A compaction adds an old increment to a counter that nobody is writing, if a put had repeated that counter after two deletes which lost](bugs/epoch-changes-a-count-that-a-put-repeated-after-two-lost-deletes.md) |
| 2 | wrong answer | [An epoch could undo an acknowledged retry, and list its entry again, if it held the discard of the creation that the entry built on](bugs/epoch-undoes-a-retry-after-a-sibling-was-discarded.md) |
| 2 | wrong answer | [An epoch undoes the retry of a conditional edit that raced a delete or a deadline](bugs/epoch-undoes-the-retry-of-a-conditional-edit.md) |
| 2 | wrong answer | [Increments that had rightly expired were listed in the quarantine](bugs/expired-increments-come-back-in-the-quarantine.md) |
| 2 | wrong answer | [When a client removes a field, the change feed gives an old value for it, which no read shows, and keeps to it](bugs/feed-gives-a-withdrawn-value-for-a-removed-field.md) |
| 2 | wrong answer | [Indexes and feeds leave out a zone's document that an older release has deleted, though reads show it](bugs/feed-misses-a-grant-whose-copy-was-deleted.md) |
| 2 | wrong answer | [A value that was retried twice shows again, if the document in which a client removed it loses](bugs/first-retry-outlives-a-put-over-the-second.md) |
| 2 | wrong answer | [An epoch can take an `expired` entry out of the quarantine, or add one, when the deadline that it went by was another creation's](bugs/fold-changes-a-cleared-creations-deadline.md) |
| 2 | wrong answer | [After an epoch, a replaced set of a counter acted as a removal, or brought increments back](bugs/fold-revives-a-replaced-set-of-a-counter.md) |
| 2 | wrong answer | [An epoch brought back a counter that had been removed, after its depot's clock went back](bugs/fold-undoes-a-removal-after-a-clock-went-back.md) |
| 2 | wrong answer | [Two current depots differ in a write that one of them gave up, for as long as the swarm cannot compact](bugs/given-up-write-splits-a-swarm-that-cannot-compact.md) |
| 2 | wrong answer | [In a batch from the Go client, the empty version of an absent document makes the write unconditional](bugs/go-batch-drops-an-empty-condition.md) |
| 2 | wrong answer | [The Go client reports home_unreachable, "nothing happened", for a write that the home has granted](bugs/go-client-says-nothing-happened-of-a-granted-write.md) |
| 2 | wrong answer | [A holder that follows the guide does not learn that a cut-off depot has taken its renewed hold](bugs/guides-holder-misses-a-hold-that-was-taken-for-expired.md) |
| 2 | wrong answer | [A copy that is kept by the guide's JavaScript has rows that stay wrong](bugs/guides-watch-leaves-rows-wrong.md) |
| 2 | wrong answer | [A winner that follows the guide concludes that it lost, from another key's entry](bugs/guides-winner-concludes-that-it-lost.md) |
| 2 | wrong answer | [A hold that had been replaced twice came back, and ousted one part of a conditional batch](bugs/hold-cleared-long-before-ousts-part-of-a-batch.md) |
| 2 | wrong answer | [A hold that `EXPIREAT` ended at a depot with a fast clock comes back for hours](bugs/hold-that-expireat-ended-comes-back-for-hours-after-a-fast-clock.md) |
| 2 | wrong answer | [In a zone, a version returns when a claimed field is released, so the home grants two claims on it](bugs/home-grants-two-claims-on-one-version.md) |
| 2 | wrong answer | [After a write that did not come from the home, the home's own grant is listed as quarantined, and a retry writes it again](bugs/home-lists-its-own-grant-after-a-foreign-increment.md) |
| 2 | wrong answer | [An increment that two depots retried counts twice, if an epoch expires its document before the second retry arrives](bugs/increment-that-two-depots-retried-counts-twice-after-an-expiry.md) |
| 2 | wrong answer | [The epoch that converts to format 10 changes a counter, but the change feed never says so, and an indexed query no longer finds it](bugs/index-and-feed-miss-counters-that-the-upgrade-changes.md) |
| 2 | wrong answer | [A depot that gets grants of a zone before the record of their term shows them, but its index and its feed never do](bugs/index-and-feed-miss-grants-of-a-new-term.md) |
| 2 | wrong answer | [An expired counter that is brought back by filter gets a total that it never had, if a removal had beaten a set of it](bugs/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten.md) |
| 2 | wrong answer | [A lapsed counter that is retried, lapses again and is retried again counts its increments twice when a late renewal arrives](bugs/lapsed-counter-that-is-retried-twice-counts-increments-twice.md) |
| 2 | wrong answer | [A zone's late lasting booking, made after the slot's hold was released, gets that hold's deadline when it is retried](bugs/late-booking-of-a-released-hold-expires-after-its-retry.md) |
| 2 | wrong answer | [A zone's late grant that took a deadline away is listed without "never", so the confirmed booking still expires after its retry](bugs/late-confirmation-of-a-hold-still-expires-after-its-retry.md) |
| 2 | wrong answer | [A late increment is listed as a set, whose retry erases the successor's count, if the successor has deleted the key and put it again](bugs/late-increment-is-listed-as-a-set-if-the-successor-made-the-key-anew.md) |
| 2 | wrong answer | [A claim that had lost to a late rival could go on showing at one node](bugs/late-rival-leaves-a-claim-standing-at-one-node.md) |
| 2 | wrong answer | [As a depot whose clock stood still returns, it reads its own live holds as absent for a moment, and grants them again](bugs/live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns.md) |
| 2 | wrong answer | [A claim on the version of a lost claim stands, if the loser edited its field once more and its one entry was discarded](bugs/loser-is-paid-once-its-lost-claim-is-discarded.md) |
| 2 | wrong answer | [A home on a new disk opens its zone afresh, and grants a key twice, if only an absent depot knows that it was open](bugs/new-disk-opens-a-zone-that-only-an-absent-depot-knows.md) |
| 2 | wrong answer | [A depot on a new disk raises `join_blocked` in any fetch of over 30 s, though nothing blocks it](bugs/new-disk-says-join-blocked-while-its-fetch-goes-well.md) |
| 2 | wrong answer | [New depots that were cut off from every voter said that they were fresh](bugs/newcomers-cut-off-from-every-voter-say-fresh.md) |
| 2 | wrong answer | [A depot that has yet to be upgraded can show an offline, upgraded depot's superseded values as they were at its upgrade](bugs/old-release-shows-an-upgraded-depots-earlier-list.md) |
| 2 | wrong answer | [An older depot's increment of a counter from before its zone was opened is listed as a removal that nobody made, and as the whole total](bugs/older-depots-increment-of-a-zones-counter-is-listed-as-a-removal.md) |
| 2 | wrong answer | [One batch that loses can take with it every later batch that deleted the same key, once there are over 32](bugs/one-lost-batch-fells-all-later-ones-that-delete-its-key.md) |
| 2 | wrong answer | [Opening a zone after the upgrade tears conditional batches that 450e2491 had taken: a booking stands without its hold, and a hold without its booking](bugs/opening-a-zone-tears-an-absent-depots-batch.md) |
| 2 | wrong answer | [A depot whose whole disk is put back and a laggard make a majority, and say that an old epoch is fresh](bugs/plain-copy-and-a-laggard-say-fresh.md) |
| 2 | wrong answer | [Postponing a deadline after a restart quarantines the depot's own batch, and all that was built on it](bugs/postponement-fells-its-own-batch.md) |
| 2 | wrong answer | [A home whose machine is put back from a snapshot grants a key twice, both as final](bugs/put-back-home-grants-a-key-twice.md) |
| 2 | wrong answer | [A leaf whose own zone is urgent grants a key twice after its machine is put back, though the operator has deleted `origin`](bugs/put-back-ship-grants-twice-though-origin-was-deleted.md) |
| 2 | wrong answer | [A put that repeats a counter gets the deleted document's whole count added to it, if an increment of that counter had been retried](bugs/put-gets-a-deleted-count-back-if-an-increment-was-retried.md) |
| 2 | wrong answer | [A put that gave a number other digits is acknowledged, and the old digits stay](bugs/put-keeps-the-old-digits-of-a-number.md) |
| 2 | wrong answer | [With no restart, `Tideline-After` showed half of a put, and showed a document that the client had deleted](bugs/put-that-leans-on-a-third-depot-is-shown-in-part.md) |
| 2 | wrong answer | [A put that repeats a counter gets a deleted document's increments added to it, when two deletes of its key lose](bugs/put-that-repeats-a-count-gets-a-deleted-documents-increments.md) |
| 2 | wrong answer | [A deleted counter's quarantine entry had increments that the delete had seen](bugs/quarantine-lists-increments-that-the-delete-saw.md) |
| 2 | wrong answer | [A quarantined increment looks like a value that a retry would set](bugs/quarantined-increment-looks-like-a-value.md) |
| 2 | wrong answer | [`Tideline-After` answered without the write, if that rested on a transaction which an epoch had left waiting](bugs/read-after-a-write-misses-a-folded-transaction.md) |
| 2 | wrong answer | [Retrying the increments of a write that had been given up could count them twice](bugs/recovered-increments-count-twice.md) |
| 2 | wrong answer | [After a restart, Redis `WAIT` reported copies of this node's writes that no other depot had](bugs/redis-wait-counts-copies-that-do-not-exist.md) |
| 2 | wrong answer | [After `refound --beyond`, a survivor on the next epoch starts and is told that the swarm has forked, where it should refuse and name the cure](bugs/refound-beyond-tells-a-later-survivor-that-it-has-forked.md) |
| 2 | wrong answer | [After `refound` on a copy of a home's folder, the zone stays open, and a key that is held is granted again](bugs/refound-on-a-copied-folder-grants-a-key-twice.md) |
| 2 | wrong answer | [Once the retry of a zone's late hold has raced a write, every further retry is told that the home "has already made" it, and to discard the entry, though it never was](bugs/refused-retry-of-a-late-hold-says-that-it-was-made.md) |
| 2 | wrong answer | [A refused write that was repeated under its idempotency key could count twice, if a node was started from a copy of the failing disk](bugs/refused-write-from-a-copy-counts-twice.md) |
| 2 | wrong answer | [A retried value that a client has removed comes back if the retry falls](bugs/removal-is-undone-when-its-retry-falls.md) |
| 2 | wrong answer | [A counter that a client has removed is listed as lapsed with its document, and comes back with it, if two depots had retried its entry](bugs/removed-counter-comes-back-as-lapsed-after-two-retries.md) |
| 2 | wrong answer | [A removed counter came back for a while, if one clock was a few seconds off](bugs/removed-counter-comes-back-for-a-while.md) |
| 2 | wrong answer | [A field that a patch removed comes back, and a counter that it set gets old increments, when three deletes of its key lose](bugs/removed-field-and-old-count-return-after-three-lost-deletes.md) |
| 2 | wrong answer | [Until a swarm is in format 9, a removed value can come back with its retry](bugs/removed-value-comes-back-in-format-8.md) |
| 2 | wrong answer | [A value that a client has removed comes back, if another depot had retried it and the original then loses](bugs/removed-value-comes-back-with-its-retry.md) |
| 2 | wrong answer | [A renewal in a batch loses to a claim on the expired hold, which then loses too](bugs/renewal-loses-to-a-takeover-that-loses.md) |
| 2 | wrong answer | [A renewal in a batch lost to a claim on the expired hold, though that claim could not stand](bugs/renewal-loses-to-a-takeover-that-met-a-final-claim.md) |
| 2 | wrong answer | [A write to a key under @home/ that is sent again across the upgrade takes effect twice](bugs/repeated-write-counts-twice-once-its-zone-is-opened.md) |
| 2 | wrong answer | [Replicas with the same changes disagreed on a batch until the next epoch, if a retry reached one after the batch](bugs/replicas-disagree-on-a-batch-if-a-retry-arrives-after-it.md) |
| 2 | wrong answer | [A depot that restarts just after a homecoming goes on listing overwritten values as superseded, and a retry writes them back](bugs/restart-after-a-homecoming-leaves-overwritten-values-listed.md) |
| 2 | wrong answer | [A restart forgot that the clock was 6 to 30 s off, so a depot freed its own live hold](bugs/restart-forgets-a-small-clock-error-and-frees-a-hold.md) |
| 2 | wrong answer | [Restoring a depot from a backup brings back its superseded values that were since discarded, retried or written over](bugs/restore-brings-back-settled-superseded-values.md) |
| 2 | wrong answer | [A depot that is restored after a homecoming lists values that never lost, and not the one that did](bugs/restored-depot-lists-the-wrong-values-after-a-homecoming.md) |
| 2 | wrong answer | [A restored depot and a laggard made a majority, and said that an old epoch was fresh](bugs/restored-disk-and-a-laggard-call-themselves-current.md) |
| 2 | wrong answer | [Restoring a backup to recover a lost write left the replicas different, and the next epoch dropped the write again](bugs/restoring-a-lost-write-splits-the-replicas.md) |
| 2 | wrong answer | [A zone's late grant is quarantined without its ttl, so its retry makes a hold that never expires](bugs/retried-hold-in-a-zone-never-expires.md) |
| 2 | wrong answer | [An increment that was retried was listed again, and a second retry counted it twice](bugs/retried-increment-counts-twice.md) |
| 2 | wrong answer | [The retry of a quarantined increment in a zone sets the field to the amount](bugs/retried-increment-in-a-zone-sets-the-field.md) |
| 2 | wrong answer | [An increment that was retried, and then replaced by a set, is added to that set when the delete which it had raced loses](bugs/retried-increment-is-added-to-the-set-that-replaced-it.md) |
| 2 | wrong answer | [A lapsed counter that was retried early and has expired again is quarantined as its first value, without its increments, when a late renewal arrives](bugs/retried-lapsed-counter-is-quarantined-without-its-increments.md) |
| 2 | wrong answer | [A value that shows is quarantined as "deleted" when its document expires, and is missing from the lapsed document, if two depots had retried it](bugs/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires.md) |
| 2 | wrong answer | [A retry by filter adds a lost sale to the stocktake that followed it, if that had no condition](bugs/retry-by-filter-adds-a-lost-sale-to-the-plain-stocktake-that-followed-it.md) |
| 2 | wrong answer | [A retry by filter brings back a lost increment of a counter which a later lost batch had removed](bugs/retry-by-filter-brings-back-a-counter-that-a-later-lost-batch-removed.md) |
| 2 | wrong answer | [A retry by filter brings back a nested counter, though a later lost batch had removed the object around it](bugs/retry-by-filter-brings-back-a-counter-whose-object-a-later-lost-batch-removed.md) |
| 2 | wrong answer | [A retry by filter brings back a counter that a lost batch had removed, if the removal is retried first](bugs/retry-by-filter-brings-back-a-removed-counter.md) |
| 2 | wrong answer | [A retry by filter counts increments that a lost batch had removed, if that batch then started the counter afresh](bugs/retry-by-filter-counts-increments-that-a-lost-batch-had-removed-before-it-added.md) |
| 2 | wrong answer | [A retry by filter keeps the members of an object that a lost batch had removed, if a later write into it is retried first](bugs/retry-by-filter-keeps-the-members-of-a-removed-object.md) |
| 2 | wrong answer | [In a zone, the retry of a late hold gives its deadline to the successor's lasting document, which then expires whole](bugs/retry-of-a-late-hold-makes-a-lasting-booking-expire.md) |
| 2 | wrong answer | [A retry of a stock that a lost batch had set erases the sales that were made from it meanwhile](bugs/retry-of-a-lost-set-erases-the-increments-made-on-it.md) |
| 2 | wrong answer | [A retry of a quarantine entry ignored its condition, and so replaced a final claim](bugs/retry-of-an-entry-ignores-its-condition.md) |
| 2 | wrong answer | [After a short outage, a depot that knew it was offline says that it is fresh before it has caught up](bugs/returning-depot-takes-a-proof-from-one-that-missed-the-cut.md) |
| 2 | wrong answer | [Scans, queries and exports give -5 for a counter that a read gives as 115, on every node and for good](bugs/scan-and-export-drop-the-base-of-a-long-number.md) |
| 2 | wrong answer | [A scan or a query of a document with very many recent changes left out its long values](bugs/scan-of-a-wide-document-drops-its-long-values.md) |
| 2 | wrong answer | [After one bad block, a current depot left its own write out of scans, and listed it nowhere](bugs/scan-omits-own-write-after-one-bad-block.md) |
| 2 | wrong answer | [The sink gives a new booking the columns of a cancelled one whose delete the database had refused](bugs/sink-gives-a-new-booking-the-columns-of-one-whose-delete-is-refused.md) |
| 2 | wrong answer | [After a swap of unique values, the sink leaves both rows with the document {} for good, and says nothing](bugs/sink-leaves-swapped-rows-empty.md) |
| 2 | wrong answer | [A compaction on a slow link failed with `no_quorum`, and an alarm blamed sound disks](bugs/slow-candidate-is-reported-as-no-quorum.md) |
| 2 | wrong answer | [A depot that is slow to get a homecoming's epoch lists values that it has since written over](bugs/slow-depot-lists-a-value-that-it-has-rewritten-since-a-homecoming.md) |
| 2 | wrong answer | [A few depots whose clocks are slow together make honest claims lose everywhere](bugs/slow-depots-rebut-honest-claims.md) |
| 2 | wrong answer | [One voter's slow clock made the earlier of two other depots' writes win](bugs/slow-voter-makes-the-earlier-write-win.md) |
| 2 | wrong answer | [A sole voter counted its writes as shared once it had compacted, though no other depot had them](bugs/sole-voters-epoch-counts-as-a-copy.md) |
| 2 | wrong answer | [The superseded values of an absent depot were listed in part, with 200, when they lay in two copies](bugs/superseded-list-is-read-from-one-copy-of-several.md) |
| 2 | wrong answer | [A read with `Tideline-After` answered 200 without the write that it was told to wait for](bugs/tideline-after-answers-without-the-write.md) |
| 2 | wrong answer | [`token list` at a partial leaf says that there are none, though the swarm has tokens](bugs/token-list-at-a-partial-leaf-is-empty.md) |
| 2 | wrong answer | [Two bookings of one slot both stand, if its expired hold is put again, an epoch passes, and the new document is then booked](bugs/two-bookings-of-one-slot-stand-if-an-epoch-follows-its-put.md) |
| 2 | wrong answer | [`tideline_changes_unshared` and a plain status leave out a write whose only other copy has been lost](bugs/unshared-count-trusts-a-disk-that-has-gone.md) |
| 2 | wrong answer | [After the upgrade from 450e2491, a depot's superseded list answers 500 everywhere, if its disk had once been replaced](bugs/upgrade-breaks-the-list-of-a-depot-whose-disk-was-once-replaced.md) |
| 2 | wrong answer | [A value that a retry had overwritten shows again, in place of a later put's, when the delete that the retried edit had raced loses](bugs/value-that-a-retry-overwrote-comes-back-over-a-later-put.md) |
| 2 | wrong answer | [Two depots with the same writes give a batch different verdicts, after a deadline has been renewed](bugs/verdict-depends-on-which-deadlines-a-replay-met.md) |
| 2 | wrong answer | [One node grants two claims on one version, if the first was a batch with its condition in an edit of its own](bugs/version-returns-after-a-guarded-batch-is-undone.md) |
| 2 | wrong answer | [After a homecoming, a watch never hears that a key's reads have come to name a released claim, at a depot that restarted in the outage](bugs/watch-never-hears-of-a-released-claim-after-a-restart.md) |
| 2 | wrong answer | [After a prefix stops being urgent, a wider feed says "more": false with the leaf's later write, and without its earlier urgent one](bugs/wider-feed-ends-without-a-write-whose-prefix-is-no-longer-urgent.md) |
| 2 | wrong answer | [`Tideline-After` showed a removed value in place of the write, or left out an object that a patch had asked for](bugs/write-is-hidden-by-a-value-that-was-removed.md) |
| 2 | wrong answer | [Writes that raced nothing were quarantined, if an epoch lacked one earlier write](bugs/write-that-raced-nothing-is-quarantined.md) |
| 2 | wrong answer | [After three creations with different deadlines, a key reads as absent and a plain write to it is at once listed as expired](bugs/writes-to-an-expired-key-are-listed-at-once.md) |
| 2 | security | [The value of a late grant stays in every new backup for good, though its entry was discarded and its document deleted](bugs/late-grant-stays-in-backups-for-good.md) |
| 2 | security | [A revoked depot's edits reach the whole swarm under a leaf's name, though the leaf has written nothing since the revocation](bugs/leaf-hands-in-a-revoked-depots-edits-under-its-own-name.md) |
| 2 | security | [An overwritten value stays in every new backup, listed nowhere, if two depots had retried its quarantine entry](bugs/overwritten-value-stays-in-backups-after-two-retries.md) |
| 2 | security | [A request that was begun before its token was revoked could still take effect](bugs/request-outlives-its-revoked-token.md) |
| 2 | security | [A revoked depot gets all its writes in through a leaf that wrote nothing after them, if it writes one field twice](bugs/revoked-depot-gets-all-its-writes-in-through-a-leaf-by-writing-a-field-twice.md) |
| 2 | security | [A revoked depot still gets writes into the swarm through an upgraded leaf, if the leaf's next upstream runs f4a07a2b](bugs/revoked-depot-writes-through-a-leaf-whose-next-upstream-is-older.md) |
| 2 | security | [A revoked depot still gets documents into the swarm through a leaf, if the leaf edits one of them or the depot makes a grant](bugs/revoked-depots-documents-get-in-through-a-leaf-that-edits-one.md) |
| 2 | security | [A write that waits for a zone's home is sent again, and granted, long after its token has been revoked](bugs/revoked-token-is-granted-a-write-that-waited-for-its-home.md) |
| 2 | security | [A revoked token goes on working at a depot that is in touch, if its disk is nearly full](bugs/revoked-token-works-at-a-depot-whose-disk-is-nearly-full.md) |
| 2 | security | [The sink prints its PostgreSQL password in an error, if libpq's keywords are written with spaces around the equals sign](bugs/sink-prints-its-database-password.md) |
| 2 | security | [`watch --docs` and `changes` print a document's control characters raw, so a stored value can command an operator's terminal](bugs/stored-value-commands-the-operators-terminal.md) |
| 2 | security | [An upgrade by export lets a revoked credential in again](bugs/upgrade-by-export-readmits-a-revoked-credential.md) |
| 2 | security | [A value that two depots retried, and a client overwrote before the upgrade, stays in every new backup of format 10, listed nowhere](bugs/value-overwritten-before-the-upgrade-stays-in-backups.md) |
| 2 | crash or hang | [One batch of small patches to a wide document can stop every write at its depot for seconds, or be refused](bugs/batch-on-a-wide-document-stops-all-writes.md) |
| 2 | crash or hang | [A batch that has a condition on one key, and renews a document with counters, gets slower each time](bugs/batch-that-renews-a-document-with-counters-gets-slower-each-time.md) |
| 2 | crash or hang | [The first claim on a document that a plain put created goes through every claim that its key has had](bugs/claim-on-a-plain-creation-looks-at-every-earlier-claim.md) |
| 2 | crash or hang | [A few thousand conditional patches that added members to one object kept every node from converging for minutes](bugs/claims-on-a-shared-set-take-minutes-to-judge.md) |
| 2 | crash or hang | [One page could take a gigabyte, if its documents had large conflicts or superseded values](bugs/conflicts-make-a-page-of-any-size.md) |
| 2 | crash or hang | [One damaged block under an undecided claim stopped every read and write at a depot, and slowed its own repair](bugs/damaged-block-under-a-claim-stops-every-request.md) |
| 2 | crash or hang | [If the only copy of an accepted candidate was damaged, the swarm never compacted again](bugs/damaged-candidate-stops-compaction-for-good.md) |
| 2 | crash or hang | [A key that conditional batches keep deleting makes each such delete twice as large as the last](bugs/deletes-in-batches-double-in-size.md) |
| 2 | crash or hang | [A depot that started on a full disk crashed, if its swarm had ever removed a member](bugs/depot-that-starts-on-a-full-disk-crashes.md) |
| 2 | crash or hang | [After each release of a busy lock, a node reads the lock's whole history in the background](bugs/each-release-of-a-busy-lock-rereads-its-history.md) |
| 2 | crash or hang | [A depot that had forked turned clients away for good, so its writes could not be exported](bugs/forked-depot-cannot-be-opened.md) |
| 2 | crash or hang | [A Go client whose connections are limited waits over 90 s for a paused node, where it should notice within 30 s](bugs/go-client-with-a-full-pool-waits-90-s-for-a-paused-node.md) |
| 2 | crash or hang | [A homecoming stalls if its epoch comes to need the returning depots' votes](bugs/homecoming-stalls-when-a-stayer-is-cut-off.md) |
| 2 | crash or hang | [When a disk hung, writes waited for ever, and the status and the metrics never answered](bugs/hung-disk-hangs-writes-status-and-metrics.md) |
| 2 | crash or hang | [A new disk waited for its depot's writes at a stuck neighbour, with no alarm and no way in](bugs/join-waits-in-silence-for-a-stuck-depot.md) |
| 2 | crash or hang | [Nine depots behind one NAT keep to a hub whose disk is full, and never dial the healthy one, so no change crosses again](bugs/large-site-never-leaves-a-hub-whose-disk-is-full.md) |
| 2 | crash or hang | [Behind a tunnel that drops packets of over 1,000 bytes, a leaf never catches up: it never tries segments of 536](bugs/leaf-never-recovers-behind-a-1000-byte-tunnel.md) |
| 2 | crash or hang | [A leaf that has edited a document of a dead, removed upstream refuses that key and every scan over it until the next epoch](bugs/leaf-refuses-scans-until-an-epoch-after-its-upstream-is-removed.md) |
| 2 | crash or hang | [A leaf refuses a sound depot for good, and its writes never leave, after it has heard of a removal that the swarm never got](bugs/leaf-shuns-a-sound-depot-for-a-removal-that-was-lost.md) |
| 2 | crash or hang | [Behind a tunnel that drops large packets, one write of a few kB stops all of a leaf's writes for minutes](bugs/leafs-writes-wait-minutes-behind-a-tunnel.md) |
| 2 | crash or hang | [While a modem's queue holds ten seconds of traffic, no depot or leaf behind it can link](bugs/link-never-forms-behind-a-queue-of-ten-seconds.md) |
| 2 | crash or hang | [Behind a tunnel that drops packets of over 576 bytes, a depot stays offline for good: it never tries segments of 536](bugs/link-never-recovers-behind-a-576-byte-tunnel.md) |
| 2 | crash or hang | [Each hold of a lock reads its whole history, once two of its claims have come in one millisecond](bugs/lock-is-read-whole-after-two-claims-in-a-millisecond.md) |
| 2 | crash or hang | [While a long batch renews a zone's document past its old deadline, every page of a full scan at the home waits for it, even a page with no key of the zone](bugs/long-batch-at-a-home-stalls-scans-of-other-keys.md) |
| 2 | crash or hang | [If the disk of the depot that leads a homecoming hangs, every returning depot stays stale, and its writes stay hidden, for five minutes](bugs/one-hung-disk-holds-a-homecoming-for-five-minutes.md) |
| 2 | crash or hang | [One odd document stopped the SQLite sink for good](bugs/one-odd-document-stops-the-sqlite-sink.md) |
| 2 | crash or hang | [One file that would not open kept a node from starting](bugs/one-unopenable-file-stops-the-node.md) |
| 2 | crash or hang | [A swarm whose disks all fall behind can go minutes without an epoch](bugs/overloaded-swarm-does-not-compact.md) |
| 2 | crash or hang | [A partial leaf stays offline beside a healthy upstream, for a value that its put left alone and that it has since overwritten](bugs/partial-leaf-stays-offline-for-a-value-that-it-has-overwritten.md) |
| 2 | crash or hang | [A partial leaf that has changed its upstream takes no more updates, and refuses writes to some keys, after a conditional batch that edits a document it had put](bugs/partial-leaf-takes-no-more-updates-after-a-claim-at-its-new-upstream.md) |
| 2 | crash or hang | [A read error on the index or a table, during a start, kept a depot from serving until it was restarted](bugs/passing-read-error-keeps-a-depot-down.md) |
| 2 | crash or hang | [A few Redis transactions of reads could hold up every read at a node for minutes](bugs/redis-reads-keep-their-turn-for-minutes.md) |
| 2 | crash or hang | [One Redis transaction can stop every write at a depot for many seconds, or be refused](bugs/redis-transaction-stops-all-writes.md) |
| 2 | crash or hang | [A refounded swarm cannot compact if a dead depot had restarted or joined unknown to the founder, and a vouch can then seat the dead](bugs/refounded-swarm-waits-for-the-dead.md) |
| 2 | crash or hang | [Regions whose depots could dial only each other and a hub kept dropping out of the swarm](bugs/regions-behind-nat-keep-cutting-themselves-off.md) |
| 2 | crash or hang | [After repairing a lost table, a depot with a large backlog could neither send it nor be backed up](bugs/repaired-backlog-can-never-be-sent.md) |
| 2 | crash or hang | [Eight large batches, or about 220 slow readers, took a node past 4 GiB](bugs/requests-in-flight-have-no-memory-bound.md) |
| 2 | crash or hang | [If the home restarts while a busy zone's receipts cross a thin link, the repeated move shuts the zone until all have crossed](bugs/restart-during-a-busy-zones-move-still-shuts-it-for-the-whole-transfer.md) |
| 2 | crash or hang | [Voters that were restarted in turn during a long fold used up the quorum](bugs/restarts-during-a-long-fold-stop-compaction.md) |
| 2 | crash or hang | [A voter that returns from an outage seats newcomers that have long been silent, if the other voters have restarted since](bugs/returning-voter-seats-silent-newcomers.md) |
| 2 | crash or hang | [A lone depot that revoked an unused credential waited for that depot for ever](bugs/revoking-an-unused-credential-strands-a-lone-depot.md) |
| 2 | crash or hang | [A depot that has gone back to f4a07a2b and is upgraded again says that it has rebooted, and a cut-off home grants nothing](bugs/second-try-at-an-upgrade-counts-as-a-reboot.md) |
| 2 | crash or hang | [Setting, deleting or claiming a total that many batches have added to costs more with each of those batches](bugs/setting-a-busy-total-names-every-batch.md) |
| 2 | crash or hang | [Newcomers that have long been silent still get seats, if the voters restart together and compact in their first seconds](bugs/silent-newcomers-get-seats-after-a-power-cut.md) |
| 2 | crash or hang | [A PostgreSQL sink that reads everything again after a purge stands still for minutes](bugs/sink-stands-still-for-minutes-in-a-sweep-on-postgresql.md) |
| 2 | crash or hang | [With a unique index on its table, the sink stopped for good when a value passed from one document to another](bugs/sink-stops-for-good-at-a-unique-index.md) |
| 2 | crash or hang | [Eight tiny batches that waited for copies stalled other writes and queries at a depot that was cut off](bugs/small-chunked-batches-stall-a-cut-off-depot.md) |
| 2 | crash or hang | [At a cut-off depot, every 1,024th released lock stalls all writes to its busy totals for seconds, and for longer as the outage goes on](bugs/spent-claims-stall-a-cut-off-depots-busy-totals.md) |
| 2 | crash or hang | [One stalled write to a scratch file stops all reads and writes, and the disk is not reported as hung](bugs/stalled-scratch-file-stops-reads-and-writes.md) |
| 2 | crash or hang | [A depot that was behind with other depots' claims gave no answer to `/v1/status` or `/metrics`](bugs/status-gets-no-answer-from-a-busy-depot.md) |
| 2 | crash or hang | [A depot's superseded values could fill a thin uplink for minutes, and not reach their keeper](bugs/superseded-values-never-cross-a-thin-uplink.md) |
| 2 | crash or hang | [Two depots that restart on each other's addresses never dial each other, though --peer is right at both](bugs/two-depots-that-swap-addresses-never-meet.md) |
| 2 | crash or hang | [Word of a higher epoch that nobody held was never forgotten, and kept the swarm from converging](bugs/word-of-a-vanished-epoch-wedges-the-swarm.md) |
| 2 | crash or hang | [If the old home's disk is lost during a move, the zone can stay closed for ever. No command opens it](bugs/zone-stays-closed-for-ever-after-a-move.md) |
| 2 | broken promise | [While a home sends a backlog over a thin link, reads with ?at=home of a document over 16 KiB get 503, though it is in touch](bugs/backlog-on-a-thin-link-starves-a-zones-long-reads.md) |
| 2 | broken promise | [A cut-off depot's batch is quarantined with no rival, if a document that it touched expires before it returns](bugs/batch-falls-because-its-hold-expired-later.md) |
| 2 | broken promise | [A claim stood beside the renewal of a hold that it had seen lose, and that batch stood in part](bugs/claim-passes-a-lost-hold-that-comes-back.md) |
| 2 | broken promise | [A delete with a condition takes one document from a batch that is already final, though it had not seen that batch](bugs/conditional-delete-tears-a-final-batch.md) |
| 2 | broken promise | [The console can no longer settle a conflict in a document whose other fields keep changing](bugs/console-cannot-settle-a-conflict-in-a-busy-document.md) |
| 2 | broken promise | [During a checkpoint a depot reported a copy that it had not synced, so `?copies=2` could answer 200 with one durable copy](bugs/copies-are-counted-before-their-fsync.md) |
| 2 | broken promise | [A CSV record whose key is spelt like its column's name is now refused with no way round, or dropped in silence](bugs/csv-import-takes-a-record-for-a-header.md) |
| 2 | broken promise | [A valid CSV file is refused if a column's heading has a line break, and the message blames a fault that it does not have](bugs/csv-with-a-wrapped-heading-is-refused.md) |
| 2 | broken promise | [Converged depots' digests never agree while documents are expiring](bugs/digests-never-agree-while-documents-expire.md) |
| 2 | broken promise | [A write made in sight of a deadline is quarantined, if an epoch expires its document before it arrives](bugs/due-write-from-an-absent-depot-is-listed.md) |
| 2 | broken promise | [`tideline export --from BACKUP | head` leaves the whole backup unpacked in the temporary folder, each time](bugs/export-from-a-backup-leaves-it-unpacked.md) |
| 2 | broken promise | [An export can no longer be imported if one large document has many characters from U+007F to U+009F](bugs/export-with-escaped-controls-cannot-be-imported.md) |
| 2 | broken promise | [A depot with a failing disk stopped answering reads when a copy of that disk joined the swarm](bugs/failing-disk-is-taken-for-an-old-copy.md) |
| 2 | broken promise | [While a depot's disk fails to open files, its change feed answers 500 `internal`, though reads and scans go on](bugs/feed-answers-500-on-a-failing-disk.md) |
| 2 | broken promise | [A node that restarted on a full disk refused scans, and every document with a superseded value](bugs/full-disk-restart-refuses-scans.md) |
| 2 | broken promise | [At a leaf with --urgent, a sound file cannot be imported, and part of it is written](bugs/import-at-an-urgent-leaf-stops-halfway.md) |
| 2 | broken promise | [An import makes a hold that never expires out of "ttl": "" or null](bugs/import-takes-an-empty-ttl-for-no-deadline.md) |
| 2 | broken promise | [A late claim on an expired hold ousted claims that were made before it](bugs/later-claim-on-an-expired-hold-wins.md) |
| 2 | broken promise | [After a depot's credential is renewed by the runbook, its leaves keep the alarm `upstream_refuses`, which says that it has been removed or revoked](bugs/leaf-calls-its-renewed-upstream-removed.md) |
| 2 | broken promise | [TIDELINE_URGENT=order/,hold/ makes neither prefix urgent, and nothing says so](bugs/list-in-a-variable-is-taken-for-one-prefix.md) |
| 2 | broken promise | [An office's nightly `tideline backup`, of f4a07a2b, works all through the upgrade and then fails for good, and the changelog gives no step for it](bugs/nightly-backup-fails-once-the-swarm-moves-to-format-10.md) |
| 2 | broken promise | [During an upgrade an older depot calls its sound disk damaged, and the upgraded ones then refuse lists of lapsed values](bugs/older-depots-false-damage-still-makes-upgraded-ones-refuse-lapsed-lists.md) |
| 2 | broken promise | [One flipped bit in the snapshot's index made a cut-off depot refuse everything](bugs/one-bad-bit-in-the-index-stops-a-cut-off-depot.md) |
| 2 | broken promise | [One superseded value that did not compress stopped its depot's list from being copied or read elsewhere, with no alarm](bugs/one-large-beaten-value-blocks-the-whole-list.md) |
| 2 | broken promise | [One odd document stopped the PostgreSQL sink for good](bugs/one-odd-document-stops-the-postgresql-sink.md) |
| 2 | broken promise | [At a partial leaf, a retry or discard of a lapsed value hangs for 20 s, and the retry is then made, where 403 is promised](bugs/partial-leaf-retries-a-lapsed-value-after-20-s.md) |
| 2 | broken promise | [On a link of 1 Mbit/s, a transaction that reads ten large documents is cut off each time](bugs/redis-drops-a-client-that-is-still-reading.md) |
| 2 | broken promise | [`EXPIREAT key 9999999999`, a common way to say "not for a long time", is refused](bugs/redis-refuses-a-far-expireat.md) |
| 2 | broken promise | [A refused write that took effect later could stay on its own depot, which called itself current](bugs/refused-write-of-a-replaced-writer-is-never-sent.md) |
| 2 | broken promise | [A rejoining depot refused writes and scans with 503 when its clients sent a burst](bugs/rejoining-depot-refuses-a-burst-of-clients.md) |
| 2 | broken promise | [In two cases a returning depot's claims were judged while every client of the node waited](bugs/returning-claims-are-judged-under-the-clients-lock.md) |
| 2 | broken promise | [A returning site with two nodes could take minutes to dial the hub that it was given](bugs/returning-depot-takes-minutes-to-find-the-hub.md) |
| 2 | broken promise | [A batch with a condition was torn if it shared an fsync with the write that created its document](bugs/shared-fsync-tears-a-conditional-batch.md) |
| 2 | broken promise | [A healthy leaf whose own zone is urgent has the alarm home_closed for good](bugs/ship-with-an-urgent-zone-says-that-it-is-closed.md) |
| 2 | broken promise | [While a ship fetches one more urgent prefix, its unaffected zone refuses depots' writes and is listed as closed, though it grants aboard](bugs/ships-zone-is-closed-to-depots-while-another-prefix-becomes-urgent.md) |
| 2 | broken promise | [After damage to a few writes, a depot's later writes stayed hidden for as long as any one depot was away](bugs/sound-writes-wait-for-every-depot.md) |
| 2 | broken promise | [At a leaf whose budget is spent, adding an urgent prefix shuts all urgent keys, for reads and writes, until the next month](bugs/spent-budget-shuts-urgent-keys-after-one-more-is-added.md) |
| 2 | broken promise | [A claim from a cut-off depot undid a final claim, by giving the document a time to live](bugs/stale-claim-with-a-ttl-undoes-a-final-claim.md) |
| 2 | broken promise | [After a homecoming, a depot's list of superseded values gets 503 for up to 20 s, though the links are idle](bugs/superseded-list-is-refused-for-20-s-after-a-homecoming.md) |
| 2 | broken promise | [A swap that came during a long judgement stopped the loop until that ended](bugs/swap-stops-the-loop-during-a-judgement.md) |
| 2 | broken promise | [A returning depot filled its thin uplink with its list of tokens, and did not catch up](bugs/token-check-fills-a-thin-uplink.md) |
| 2 | broken promise | [One unreadable sector stopped the change feed for good, with no alarm](bugs/unreadable-sector-stops-the-change-feed.md) |
| 2 | broken promise | [The upgrade of a leaf with urgent prefixes ends the cursor of every wider feed, though no prefix has changed](bugs/upgrade-of-an-urgent-leaf-ends-its-feeds-cursors.md) |
| 2 | broken promise | [A depot that loses its link just after its upgrade leaves the other depots stale, with their lists refused, until it returns](bugs/upgrading-one-depot-makes-the-others-stale.md) |
| 2 | broken promise | [`verify` calls a lone depot's folder sound although every byte of its snapshot's second copy is wrong](bugs/verify-passes-a-destroyed-second-snapshot.md) |
| 2 | broken promise | [`verify` calls a folder sound although its directory aside/, with the only copies of 50 lapsed values, is missing](bugs/verify-passes-a-folder-that-has-lost-its-lists.md) |
| 2 | broken promise | [While its only hub fetches an epoch, none of a depot's writes leave it, and no node raises any alarm](bugs/writes-wait-behind-a-fetching-hub-with-no-alarm.md) |
| 2 | broken promise | [A zone that is moved to a linked leaf takes no writes from any depot until that leaf's next update, which may be a day off](bugs/zone-moved-to-a-leaf-is-shut-for-its-pace.md) |
| 3 | lost data | [A retry by filter can replace increments that were retried earlier, though the set that it writes had not seen them](bugs/bulk-retry-drops-increments-that-a-late-set-had-not-seen.md) |
| 3 | lost data | [`carry-over` drops a depot's increment that equals its leaf's, once an epoch has summed it](bugs/carry-over-drops-a-compacted-increment-that-equals-a-leafs.md) |
| 3 | lost data | [`carry-over` drops a leaf's increment if its depot had added the same amount](bugs/carry-over-drops-a-leafs-increment-that-equals-its-depots.md) |
| 3 | lost data | [`carry-over` from a leaf that lagged brings back a booking that its depot had cancelled](bugs/carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md) |
| 3 | lost data | [`carry-over` from a leaf that lagged removes a field that its depot had put back](bugs/carry-over-from-a-lagging-leaf-removes-a-field-that-was-put-back.md) |
| 3 | lost data | [`carry-over`, run again, drops a late depot's write that lost a conflict](bugs/carry-over-run-again-drops-a-write-that-lost-a-conflict.md) |
| 3 | lost data | [A claim that had lost, and stands after all, can have a value that is neither shown nor listed](bugs/claim-that-stands-after-all-loses-a-value-unlisted.md) |
| 3 | lost data | [A depot that completes its put erases a value of its own batch, if that has lost to the delete and then stands after all](bugs/completing-a-put-erases-a-batchs-value.md) |
| 3 | lost data | [Saving a document in the console moved its deadline by the error of the browser's clock, and could destroy it](bugs/console-save-ends-a-ttl-by-the-browsers-clock.md) |
| 3 | lost data | [A counter lapses without an increment that it showed, if two depots had retried its set](bugs/counter-lapses-without-an-increment-if-two-depots-retried-its-set.md) |
| 3 | lost data | [A delete takes the values of a cleared creation, though another depot had renewed it](bugs/delete-takes-a-cleared-value-that-another-depot-renewed.md) |
| 3 | lost data | [An epoch took a fallen retry of increments off the quarantine, and the retry was then nowhere](bugs/epoch-unlists-a-fallen-retry-of-increments.md) |
| 3 | lost data | [An epoch can list a fallen retry, or drop its entry, though nothing has happened to it](bugs/fold-lists-or-drops-a-fallen-retry.md) |
| 3 | lost data | [A retry of an orphan vanishes if another depot discards the entry, and an epoch forgets that before the retry arrives](bugs/forgotten-discard-undoes-a-late-retry.md) |
| 3 | lost data | [The runbook for a fork rounds large numbers, misses changes to them, and can delete the wrong document](bugs/fork-runbook-alters-numbers-and-deletes-other-keys.md) |
| 3 | lost data | [A leaf deletes its unsent urgent writes, if both copies of `urgent/share` are missing](bugs/lane-is-deleted-with-its-writes-if-its-share-is-lost.md) |
| 3 | lost data | [A lone depot with a slow clock that is killed just after an epoch loses its last writes with a `ttl`](bugs/lone-depot-killed-after-an-epoch-loses-a-ttl-write.md) |
| 3 | lost data | [A swarm of one depot loses its writes with a `ttl` when its slow clock is set](bugs/lone-depot-whose-clock-is-set-shortens-a-ttl.md) |
| 3 | lost data | [A retry can vanish if another depot retried a part of its entry and discarded the rest](bugs/longer-retry-falls-to-a-shorter-one.md) |
| 3 | lost data | [A recovered put that had made its document permanent is listed as empty, and the document expires though it is retried](bugs/recovered-put-does-not-lift-the-deadline.md) |
| 3 | lost data | [A node that restarts takes a change of its machine's clock for a long stop, though the machine never went down](bugs/restart-forgets-the-time.md) |
| 3 | lost data | [The runbooks took `status --wait` at a swarm's only depot for leave to give up its disk](bugs/restore-runbook-gives-up-the-only-depots-disk.md) |
| 3 | lost data | [A retry by filter leaves `{}` in place of a value that a put on a version set over an object, if a fast clock was mended in between](bugs/retry-by-filter-empties-a-value-put-on-a-version-after-a-clock-is-mended.md) |
| 3 | lost data | [A retry by filter leaves `{}` in place of a value that was set over an object, if a fast clock was mended in between](bugs/retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md) |
| 3 | lost data | [A retry by filter leaves a member's lost increment in place of the value that was set over its object, after a clock is mended](bugs/retry-by-filter-puts-a-members-increment-over-a-later-value.md) |
| 3 | lost data | [A retry by filter leaves an increment in place of the text that was set over it, if a fast clock was mended in between](bugs/retry-by-filter-puts-an-increment-over-a-later-value-after-a-clock-is-mended.md) |
| 3 | lost data | [A retry by filter removes a field that had been set again, if its depot's fast clock was mended in between](bugs/retry-by-filter-removes-a-field-that-was-set-again-after-a-clock-is-mended.md) |
| 3 | lost data | [A retry drops an increment that its entry lists](bugs/retry-drops-an-increment-that-its-entry-lists.md) |
| 3 | lost data | [A retry can vanish if the claim that had quarantined its entry loses, while another depot discards the entry](bugs/retry-falls-with-its-cause-beside-a-discard.md) |
| 3 | lost data | [The retry of a lost claim that removed an absent field wipes the increments made to it since](bugs/retry-of-a-lost-removal-of-an-absent-field-wipes-its-increments.md) |
| 3 | lost data | [A claim that loses and then stands again can expire unlisted, by a deadline that it had not heard of](bugs/revived-claim-expires-unlisted.md) |
| 3 | lost data | [The sink deletes the only copy of a kept value whose column was renamed](bugs/sink-drops-a-kept-value-whose-column-was-renamed.md) |
| 3 | lost data | [A running sink corrupts a SQLite file that is moved into place, if `--database` is a symbolic link](bugs/sink-still-corrupts-a-replaced-sqlite-file-behind-a-symlink.md) |
| 3 | lost data | [The sink wiped the office's own columns in rows that swapped nothing](bugs/sink-wipes-added-columns-of-rows-that-swap-nothing.md) |
| 3 | lost data | [A sink's delete cascaded to the row of a live document](bugs/sinks-delete-cascades-to-a-live-documents-row.md) |
| 3 | lost data | [A sink's delete cascades to a live document's row that row-level security hides from it](bugs/sinks-delete-cascades-to-a-row-that-row-security-hides.md) |
| 3 | lost data | [A sink's delete cascaded to a live document's row, if that row's sink used another schema](bugs/sinks-delete-cascades-to-a-sink-in-another-schema.md) |
| 3 | lost data | [A slow clock that is mended between two starts can still shorten a `ttl`](bugs/slow-clock-mended-between-starts-shortens-a-ttl.md) |
| 3 | lost data | [Three depots with slow clocks, and no neighbour ahead of them, are sure of their time](bugs/slow-depots-that-meet-no-right-clock-believe-each-other.md) |
| 3 | lost data | [A write with a `ttl` at a depot with a right clock is lost, if most voters' clocks are slow and are then mended](bugs/slow-majority-loses-a-right-depots-ttl-write.md) |
| 3 | lost data | [Values that a swarm's only depot had listed pass for copied, if others join and damage then takes both their files](bugs/sole-depots-values-pass-for-kept-once-damage-takes-them.md) |
| 3 | lost data | [A superseded value that every depot once had is lost if four particular disks go at once](bugs/superseded-value-goes-with-two-disks.md) |
| 3 | lost data | [A write that reads the time just as slow neighbours put it back gets a deadline that is never postponed](bugs/time-put-back-during-a-write-leaves-its-deadline-unmarked.md) |
| 3 | lost data | [One unreadable sector kept a whole file of recovered writes from being listed, with no alarm](bugs/unreadable-sector-hides-all-recovered-writes.md) |
| 3 | lost data | [The upgrade by export drops superseded values, swarm-wide tokens and indexes, and the runbook names none of them](bugs/upgrade-runbook-drops-what-it-does-not-name.md) |
| 3 | lost data | [A vouch for suspended depots that have gone back to the previous release can fork the swarm](bugs/vouch-for-downgraded-suspended-depots-can-fork.md) |
| 3 | wrong answer | [In two rare cases a write to an abridged document named other changes than it would have in the whole one](bugs/abridged-document-gives-other-writes.md) |
| 3 | wrong answer | [After damage to both copies of the log, the alarm says only that writes may have been lost, where it could have counted some](bugs/alarm-does-not-count-writes-that-damage-took.md) |
| 3 | wrong answer | [A depot that once failed to store a proposed epoch kept its alarm after the disk had recovered](bugs/alarm-outlasts-a-failed-fetch-of-a-proposal.md) |
| 3 | wrong answer | [With the overlay's list of tables lost, a table from another swarm was taken in](bugs/another-swarms-table-is-salvaged.md) |
| 3 | wrong answer | [A batch with `Tideline-After` was judged in a view that did not show the write](bugs/batch-does-not-wait-for-tideline-after.md) |
| 3 | wrong answer | [A batch with a condition is quarantined for a delete that does not take its document](bugs/batch-falls-to-the-delete-of-an-unrelated-retry.md) |
| 3 | wrong answer | [A batch with a condition falls with a delete that only hid a later deadline](bugs/batch-falls-with-a-delete-that-hid-a-later-deadline.md) |
| 3 | wrong answer | [A batch that lost was listed as `deleted`, though nobody else had deleted its document](bugs/batch-is-listed-as-deleted-by-its-own-delete.md) |
| 3 | wrong answer | [Increments are listed as `expired` though the batch that set the deadline had seen them, if an earlier claim with a `ttl` loses](bugs/batch-that-outlasts-a-lost-renewal-lists-seen-increments-as-expired.md) |
| 3 | wrong answer | [A batch with a condition stands in part, if it finds a document expired that had been renewed together with a newer creation](bugs/batch-that-takes-over-a-merged-document-stands-in-part.md) |
| 3 | wrong answer | [A retry by filter adds to a counter's set an increment that the set had already replaced](bugs/bulk-retry-counts-an-increment-that-a-late-set-had-seen.md) |
| 3 | wrong answer | [A busy counter with a time to live leaves an empty quarantine entry](bugs/busy-counter-leaves-an-empty-quarantine-entry.md) |
| 3 | wrong answer | [`carry-over` from a leaf that lagged lists live documents as deleted](bugs/carry-over-from-a-lagging-leaf-lists-live-documents-as-deleted.md) |
| 3 | wrong answer | [`carry-over --base` lists a delete that nobody made, if a document expired on both sides](bugs/carry-over-lists-a-delete-that-nobody-made.md) |
| 3 | wrong answer | [`carry-over` only lists a leaf's edit, with an untrue reason, if its depot had rewritten an equal value](bugs/carry-over-lists-a-leafs-edit-as-undone-if-its-depot-rewrote-the-same-value.md) |
| 3 | wrong answer | [`carry-over --base` replaces a booking that the kept side had confirmed with the same content, and lists nothing](bugs/carry-over-still-gives-away-a-booking-that-the-kept-side-had-confirmed.md) |
| 3 | wrong answer | [A depot that hears of its claim's discard before it hears of the rival shows the document that both had replaced](bugs/claim-vanishes-where-its-discard-arrives-before-its-rival.md) |
| 3 | wrong answer | [A conditional put whose condition holds can be refused with `conflict`, and told to wait for the next epoch](bugs/claim-whose-condition-holds-is-refused-until-the-next-epoch.md) |
| 3 | wrong answer | [A cut-off depot whose slow clock is set reads its own live documents as absent until it meets the others](bugs/clock-set-while-cut-off-hides-live-documents.md) |
| 3 | wrong answer | [A wrong clock that nobody can check makes a document absent before its deadline, with no alarm](bugs/clock-that-nobody-can-check-ends-a-ttl-early.md) |
| 3 | wrong answer | [When most clocks leap ahead together, a `ttl` can end early, or late](bugs/clocks-that-leap-together-look-like-a-pause.md) |
| 3 | wrong answer | [A completed put lists a wrong number, even a negative one, if a claim on that counter lost in the epoch that brought the delete](bugs/completed-put-miscounts-if-a-claim-has-since-lost.md) |
| 3 | wrong answer | [A list of superseded values could be confirmed as copied by an answer from before its keeper lost it](bugs/confirmation-goes-by-an-answer-on-its-way.md) |
| 3 | wrong answer | [With over 1,000 entries, the console shows none for a later prefix, yet offers to discard them](bugs/console-offers-to-discard-entries-that-it-does-not-show.md) |
| 3 | wrong answer | [A counter lacks an increment that the model counts, after a removal and a deadline that loses](bugs/counter-lacks-a-removed-increment-after-a-lost-deadline.md) |
| 3 | wrong answer | [A cut-off depot goes back to its outvoted clock when that is set by a second, and grants a live hold again](bugs/cut-off-depot-goes-back-to-its-outvoted-clock-when-that-is-nudged.md) |
| 3 | wrong answer | [An upstream goes on giving a cut-off leaf's view the age that the leaf last reported](bugs/cut-off-leafs-age-never-grows-at-its-upstream.md) |
| 3 | wrong answer | [A delete that arrives ahead of the retry that it took leaves another depot's restored document empty](bugs/delete-empties-a-twin-before-it-can-end-it.md) |
| 3 | wrong answer | [A delete can leave an empty document showing at its own depot, after retries beside a slow clock](bugs/delete-leaves-an-empty-document-beside-a-slow-clock.md) |
| 3 | wrong answer | [A delete of a claim's document lists that claim's retry, with values that the delete had seen](bugs/delete-of-a-claim-lists-its-retry-with-values-that-it-saw.md) |
| 3 | wrong answer | [A sink's table that is emptied with `DELETE` while documents change does not get its rows back](bugs/delete-of-all-rows-races-the-sink.md) |
| 3 | wrong answer | [A deleted document came back, by a retry of the claim that had made it](bugs/deleted-claim-comes-back-by-its-retry.md) |
| 3 | wrong answer | [An increment that was retried and then deleted comes back, if the creation that it had lost with stands after all](bugs/deleted-increment-comes-back-with-its-creation.md) |
| 3 | wrong answer | [A booking that was deleted in time stays listed as lapsed, if two depots had retried it](bugs/deleted-retry-stays-listed-as-lapsed-through-its-twin.md) |
| 3 | wrong answer | [A depot that is restored twice after a homecoming lists overwritten values as superseded](bugs/depot-restored-twice-after-a-homecoming-still-lists-overwritten-values.md) |
| 3 | wrong answer | [A depot that starts just after a cut says that it is fresh, though it has heard no majority](bugs/depot-that-starts-just-after-a-cut-says-fresh.md) |
| 3 | wrong answer | [A superseded value that was discarded at a cut-off keeper is listed again when the link is back](bugs/discard-at-a-cut-off-keeper-is-listed-again.md) |
| 3 | wrong answer | [A discard at a cut-off keeper was undone, if the keeper's answer to the owner was lost](bugs/discard-at-a-keeper-is-lost-with-a-stalled-answer.md) |
| 3 | wrong answer | [A superseded value of a closed depot that is discarded while one keeper is away stays listed at that keeper](bugs/discard-from-a-closed-depots-list-misses-an-absent-keeper.md) |
| 3 | wrong answer | [A superseded value that was discarded in its depot's absence was listed again while the keeper was away](bugs/discard-is-undone-while-its-keeper-is-away.md) |
| 3 | wrong answer | [Discarding superseded values raised a false alarm that some were lost](bugs/discard-raises-a-false-alarm-of-lost-values.md) |
| 3 | wrong answer | [A request that a link had held up raised a false alarm that a copy of superseded values had gone](bugs/discards-over-flapping-links-still-raise-a-false-alarm.md) |
| 3 | wrong answer | [A document is called final though no epoch shows it, if the batch that created it was waiting at the last epoch and has since lost](bugs/document-is-called-final-while-its-creating-batch-is-undecided.md) |
| 3 | wrong answer | [An entry that two depots retry, and that one then deletes, leaves an empty entry](bugs/double-retry-and-a-delete-leave-an-empty-entry.md) |
| 3 | wrong answer | [A retry brought back a replaced value, because it might have closed a ring in another field](bugs/doubt-about-one-field-brings-back-a-value-in-another.md) |
| 3 | wrong answer | [A creation whose values had all been removed is listed as an empty `expired` entry](bugs/emptied-creation-is-listed-as-expired.md) |
| 3 | wrong answer | [A sink's table that was emptied by hand never got its rows back](bugs/emptied-sink-table-stays-short.md) |
| 3 | wrong answer | [After a delete has lost, a counter's removal beats a later set, and a compaction brings back an increment that it had taken](bugs/epoch-brings-back-a-removed-increment-after-a-lost-delete.md) |
| 3 | wrong answer | [A compaction brings back an increment that a retried set had taken](bugs/epoch-brings-back-an-increment-that-a-retried-set-had-taken.md) |
| 3 | wrong answer | [An epoch can end a twice-retried document that a batch had kept alive](bugs/epoch-ends-a-document-that-a-batch-kept.md) |
| 3 | wrong answer | [An epoch lists an empty `expired` entry for a retry that raced a deadline, if its twin had been written over](bugs/epoch-lists-an-empty-entry-for-a-retry-whose-twin-was-overwritten.md) |
| 3 | wrong answer | [A renewal that its own depot had replaced is listed as `expired`, with no values, until an epoch drops it](bugs/epoch-takes-an-empty-expired-entry-off-the-list.md) |
| 3 | wrong answer | [An epoch takes increments that lost a conflict off their depot's list of lost writes](bugs/epoch-takes-beaten-increments-off-their-depots-list.md) |
| 3 | wrong answer | [A delete by `EXPIREAT` left the document's superseded values listed](bugs/expireat-in-the-past-leaves-superseded-values.md) |
| 3 | wrong answer | [A hold that expired while its depot was off comes back if that depot boots with a reset clock](bugs/expired-hold-comes-back-after-a-reset-clock.md) |
| 3 | wrong answer | [A retry that has fallen stays listed, though its own depot has discarded the write that it retried](bugs/fallen-retry-outlasts-its-discarded-original.md) |
| 3 | wrong answer | [A deadline that was set by a fast clock stays too late, even after that clock is mended](bugs/fast-clocks-deadline-is-never-brought-forward.md) |
| 3 | wrong answer | [An `expired` entry is called final, and then goes when a late write revives its document](bugs/final-expired-entry-goes-when-its-document-revives.md) |
| 3 | wrong answer | [A compaction can change the version of an empty document that retries and a delete have left](bugs/fold-changes-an-empty-documents-version.md) |
| 3 | wrong answer | [An epoch whose voters' clocks disagree lists a lost claim as `expired`, though its document lives](bugs/fold-in-doubt-changes-an-entrys-reason.md) |
| 3 | wrong answer | [A compaction adds to a fallen retry's entry an increment that a set had replaced](bugs/fold-lists-a-replaced-increment-with-its-fallen-retry.md) |
| 3 | wrong answer | [A compaction can add an empty `deleted` entry for a creation that had been retried](bugs/fold-lists-a-retried-orphans-creation.md) |
| 3 | wrong answer | [An epoch can add a quarantine entry for a retry whose first write stood after all](bugs/fold-lists-a-retry-whose-write-stood.md) |
| 3 | wrong answer | [An epoch can list increments that a retried value had replaced](bugs/fold-lists-increments-that-a-discarded-copy-replaced.md) |
| 3 | wrong answer | [After an epoch, retried increments that were due can be listed as expired](bugs/fold-lists-retried-increments-that-were-due.md) |
| 3 | wrong answer | [A compaction adds the values of an expired creation to a document that several depots had created](bugs/fold-revives-one-more-cleared-creation.md) |
| 3 | wrong answer | [After a lost answer, the Go client reported a revocation that took effect as refused](bugs/go-client-calls-its-own-removal-refused.md) |
| 3 | wrong answer | [The Go client counts an increment twice if its node gets an empty disk while the repeat waits for a connection](bugs/go-client-counts-twice-if-its-repeat-waits-for-a-connection.md) |
| 3 | wrong answer | [After a zone has been opened twice more, a counter that its first home set in good time is listed as a late removal](bugs/grant-that-came-in-time-is-listed-as-a-removal-two-terms-later.md) |
| 3 | wrong answer | [A hold ends early if its depot's clock is set back, and is put right only after a reboot](bugs/hold-ends-early-if-a-leap-back-is-undone-across-a-reboot.md) |
| 3 | wrong answer | [For a moment after its deadline, a zone's home still shows a hold to Redis reads and to scans](bugs/home-shows-an-expired-hold-to-scans-and-redis.md) |
| 3 | wrong answer | [After a homecoming, a depot's list of lapsed values can lack the note that a late delete had taken them](bugs/homecoming-leaves-a-retraction-out-of-its-depots-list.md) |
| 3 | wrong answer | [A depot that joins the kept side after `carry-over` can bring a forked side's increments a second time](bugs/late-depot-brings-carried-increments-a-second-time.md) |
| 3 | wrong answer | [After most clocks are put forward, a leaf reads an absent depot's live hold as absent, and gives it to another](bugs/leaf-gives-away-a-live-hold-after-the-clocks-leap.md) |
| 3 | wrong answer | [A leaf lists a zone as open while its home is cut off](bugs/leaf-lists-a-cut-off-home-as-open.md) |
| 3 | wrong answer | [If the swarm's clocks are set back, and put right while a hold's depot is away, the others give that live hold away](bugs/live-hold-is-given-away-when-a-leap-back-is-undone-while-its-depot-is-away.md) |
| 3 | wrong answer | [A lone depot whose clock goes slow and is mended brings back holds that had expired before](bugs/lone-depots-mended-clock-revives-expired-holds.md) |
| 3 | wrong answer | [A depot that moves a deadline can bring it 11 s too far forward](bugs/mended-deadline-comes-11-s-too-early.md) |
| 3 | wrong answer | [The simulator's model misses a superseded value that its own depot has written over, if that depot's disk was restored](bugs/model-takes-a-restored-disk-for-another-depot.md) |
| 3 | wrong answer | [The epoch that moves a swarm to format 10 can take an empty `expired` entry off the list](bugs/move-to-format-10-drops-an-empty-expired-entry.md) |
| 3 | wrong answer | [A node that did not see most clocks leap ahead ends a `ttl` early, if the depot that set it is away](bugs/node-that-missed-a-leap-ends-a-ttl-early.md) |
| 3 | wrong answer | [An overwritten value shows again for a while, at a depot that has its overwriter's later changes and lacks its own writer's](bugs/overwritten-value-shows-again-at-a-depot-that-lags-behind-its-writer.md) |
| 3 | wrong answer | [A depot's claim felled a batch that the depot had seen standing](bugs/own-claim-fells-a-batch-that-it-saw.md) |
| 3 | wrong answer | [A field that only one depot has written can show that depot's earlier value as a conflict](bugs/own-earlier-value-shows-as-a-conflict.md) |
| 3 | wrong answer | [Part of a batch that lost to a rival is listed as `expired`, and not as `lost-claim`](bugs/part-of-a-batch-that-lost-to-a-rival-is-listed-as-expired.md) |
| 3 | wrong answer | [An increment is listed as deleted or expired, though the rest of its conditional batch shows](bugs/part-of-a-batch-that-shows-is-listed-as-deleted-or-expired.md) |
| 3 | wrong answer | [A postponed deadline can overrule another depot's renewal](bugs/postponement-overrules-a-renewal.md) |
| 3 | wrong answer | [The model refuses a put that repeats a counter, and so takes away an increment that a lost delete had hidden](bugs/put-that-repeats-a-count-takes-an-increment-that-a-lost-delete-hid.md) |
| 3 | wrong answer | [The receipt of a batch can name a change before the batch's last](bugs/receipt-names-a-change-before-the-batchs-last.md) |
| 3 | wrong answer | [`EXPIREAT` in a `MULTI` set a deadline that was late by the time until `EXEC`](bugs/redis-expireat-in-a-transaction-is-late.md) |
| 3 | wrong answer | [A conditional delete of a hold that had come back was refused, until the next epoch](bugs/release-of-a-revived-hold-is-refused.md) |
| 3 | wrong answer | [A removed field comes back with its older value, if another depot retried the same two entries in the opposite order](bugs/removal-is-undone-by-a-ring-of-retries.md) |
| 3 | wrong answer | [A value that was settled under one name of a renamed depot stayed listed under the other, once that depot was closed](bugs/renamed-and-closed-depots-settled-values-stay-listed.md) |
| 3 | wrong answer | [A removed depot that returns under a new name does not get its superseded values back](bugs/renamed-depot-does-not-inherit-its-superseded-list.md) |
| 3 | wrong answer | [After a removed depot returns under a new name, superseded values that it discards or writes over stay listed under its old name](bugs/renamed-depots-settled-values-stay-listed.md) |
| 3 | wrong answer | [A renewal brings back the fields of a creation that a fast clock had cleared away](bugs/renewal-shows-a-value-that-a-fast-clock-had-cleared.md) |
| 3 | wrong answer | [A repeat of a conditional write gets 412 while the disk is failing, and the first attempt then takes effect](bugs/repeat-of-a-write-in-doubt-is-refused-and-then-takes-effect.md) |
| 3 | wrong answer | [A node that is stopped during a checkpoint, after damage to its overlay, says that writes may be lost though none is](bugs/restart-during-a-repair-raises-a-false-alarm-of-lost-writes.md) |
| 3 | wrong answer | [A depot that restarts as most clocks are put forward reads an absent depot's live hold as absent, and gives it to another](bugs/restarted-depot-gives-away-a-live-hold-after-the-clocks-leap.md) |
| 3 | wrong answer | [Restoring any depot lists a closed depot's settled values again, if that list took a new edition after the backup](bugs/restore-elsewhere-revives-a-closed-depots-settled-values.md) |
| 3 | wrong answer | [A restore brings back a discarded value, if an equal one had lost before the backup](bugs/restore-revives-a-value-that-lost-twice.md) |
| 3 | wrong answer | [A restored depot listed superseded values that were settled, while all the keepers of its list were away](bugs/restored-depot-lists-settled-values-while-its-keepers-are-away.md) |
| 3 | wrong answer | [After a depot has been renamed, another that is restored from a backup lists its settled values under the old name](bugs/restored-keeper-lists-a-renamed-depots-settled-values.md) |
| 3 | wrong answer | [A ship that has only ever read, and is restored from the backup of a depot that has since been closed, lists that one's superseded values as its own](bugs/restored-ship-that-only-reads-takes-over-a-closed-depots-values.md) |
| 3 | wrong answer | [A retry by filter of superseded values brought an expired hold back with no deadline](bugs/restored-superseded-value-makes-an-expired-hold-permanent.md) |
| 3 | wrong answer | [A retried value outlasts a delete of its original, if the deleter held the retry but had not heard that the original had lost](bugs/retried-value-outlasts-the-delete-of-its-original.md) |
| 3 | wrong answer | [A second retry shows a value that a client had replaced, if its depot had retried another for that field and deleted it on a condition](bugs/retry-after-a-conditional-delete-keeps-a-replaced-twin.md) |
| 3 | wrong answer | [A retry by filter brings back a member of an object that a lost batch had removed](bugs/retry-by-filter-brings-back-a-member-of-a-removed-object.md) |
| 3 | wrong answer | [A retry by filter brings back a removed object, empty, after a clock is mended](bugs/retry-by-filter-brings-back-a-removed-object-empty-after-a-clock-is-mended.md) |
| 3 | wrong answer | [An entry that had been retried or discarded came back, empty, when its document expired](bugs/settled-orphan-is-listed-again-when-it-expires.md) |
| 3 | wrong answer | [A superseded value that was settled is listed again, if no disk in touch knows that](bugs/settled-superseded-value-is-listed-again.md) |
| 3 | wrong answer | [In a PostgreSQL database that was not in UTF-8, the sink garbled text or stopped for good](bugs/sink-garbles-or-stops-in-a-database-that-is-not-utf8.md) |
| 3 | wrong answer | [The sink gives a new document the old one's columns, if a SQLite column's default is a bare word](bugs/sink-gives-a-newcomer-the-old-columns-if-a-default-is-unquoted.md) |
| 3 | wrong answer | [The sink gives a new document the old one's columns, if a SQLite default is a name such as `ungeprüft`](bugs/sink-still-keeps-the-old-columns-if-a-bare-default-is-not-ascii.md) |
| 3 | wrong answer | [After a slow write, the counts of lost and of unshared writes can be too high by a thousand or more](bugs/skipped-change-numbers-are-counted-as-writes.md) |
| 3 | wrong answer | [A slow conditional batch that a rival had beaten got 409, and was told that its condition held](bugs/slow-claim-is-told-that-its-condition-holds.md) |
| 3 | wrong answer | [A depot that restarts quickly with a very slow clock cuts up to 30 s off a `ttl`](bugs/slow-clock-at-a-quick-restart-shortens-a-ttl.md) |
| 3 | wrong answer | [A slow depot that reboots cut off shows an expired hold again](bugs/slow-depot-that-reboots-alone-shows-an-expired-hold.md) |
| 3 | wrong answer | [A `ttl` is shortened if most voters' clocks are slow and are then mended](bugs/slow-majority-shortens-a-ttl.md) |
| 3 | wrong answer | [A clock that is a few seconds wrong shortens a `ttl` by as much, with no alarm](bugs/small-clock-error-shortens-a-ttl.md) |
| 3 | wrong answer | [A fold that waits for an unsure deadline brings an expired document back](bugs/spared-document-comes-back-at-a-fold.md) |
| 3 | wrong answer | [After the clocks are put forward, a spoke gives an absent depot's live hold to another, if its hub's clock had been some seconds off](bugs/spoke-gives-away-a-live-hold-after-a-leap-if-its-hubs-clock-was-a-little-off.md) |
| 3 | wrong answer | [After a start that could not flush, writes that damage then took from the log were reported without a count](bugs/start-does-not-record-the-writes-that-it-read.md) |
| 3 | wrong answer | [`status --wait` at a busy depot raised a false alarm that a copy had gone, and stalled for ten seconds](bugs/status-wait-raises-a-false-alarm-of-a-lost-copy.md) |
| 3 | wrong answer | [A removed depot's successor, started from its backup, lists values that were settled since](bugs/successor-from-a-backup-lists-settled-values.md) |
| 3 | wrong answer | [A conditional write can turn a `lost-claim` entry into an `expired` one](bugs/takeover-of-a-lost-hold-changes-a-reason.md) |
| 3 | wrong answer | [A token whose write was given up and came back was refused at one depot until a restart](bugs/token-that-came-back-is-refused-until-a-restart.md) |
| 3 | wrong answer | [Two depots that retry by filter at once can leave a field with its older value](bugs/two-bulk-retries-show-the-older-value.md) |
| 3 | wrong answer | [Just before it swaps to a homecoming's epoch, a depot lists a value as superseded that it still shows](bugs/value-is-listed-as-superseded-while-it-still-shows.md) |
| 3 | wrong answer | [One waiting change kept every swap in a sink's table waiting](bugs/waiting-delete-blocks-every-swap-in-the-sink.md) |
| 3 | wrong answer | [Withdrawing a superseded value changed what an expired document listed in the quarantine](bugs/withdrawal-changes-what-an-expired-document-lists.md) |
| 3 | wrong answer | [The simulator held a new majority to what only a majority of the former voters had](bugs/write-at-a-depot-that-cannot-swap-is-not-waited-for.md) |
| 3 | wrong answer | [A conditional write is listed as `deleted`, not `lost-claim`, when the creation that it edited loses to a claim](bugs/write-on-a-beaten-creation-is-listed-as-deleted.md) |
| 3 | wrong answer | [A write that loses to a hold which had not expired after all is listed as `deleted`](bugs/write-that-lost-to-a-revived-hold-is-listed-as-deleted.md) |
| 3 | wrong answer | [A write that missed a deadline can be listed as deleted](bugs/write-to-an-expired-creation-is-listed-as-deleted.md) |
| 3 | security | [A removal was reported as done and never took effect, if its depot was removed or stopped at that moment](bugs/acknowledged-removal-vanishes-with-its-remover.md) |
| 3 | security | [The status showed a token that is limited to prefixes the keys of other documents](bugs/alarms-show-keys-to-a-limited-token.md) |
| 3 | security | [The console said "Removed" of a removal that no other depot had](bugs/console-reports-a-removal-that-no-other-depot-has.md) |
| 3 | security | [While the swarm's tokens could not be read, a port that had been idle honoured one that was revoked long before](bugs/damage-brings-back-a-revoked-token.md) |
| 3 | security | [The fork runbook silently undoes the forked side's revocations and removals](bugs/fork-runbook-undoes-revocations.md) |
| 3 | security | [The Go client turned an empty list of prefixes into a token for every key](bugs/go-client-turns-no-prefixes-into-every-key.md) |
| 3 | security | [16,384 silent connections kept every client out of the HTTP API](bugs/idle-connections-shut-out-the-api.md) |
| 3 | security | [One token that is limited to a prefix could take all of a node's change feeds for eight days](bugs/limited-token-takes-every-change-feed.md) |
| 3 | security | [The indexes and superseded values could be read by every user of the machine](bugs/local-databases-are-readable-by-all.md) |
| 3 | security | [One machine with no credential could keep every new peer out of a node](bugs/one-stranger-holds-every-handshake.md) |
| 3 | security | [Any token that may read could make a node ask the swarm to confirm its data, as often as it liked](bugs/read-token-restarts-a-handover.md) |
| 3 | security | [A revoked token still worked at a depot behind a full hub, and at a full depot that its neighbour needed for a majority](bugs/revoked-token-works-behind-a-full-disk.md) |
| 3 | security | [For up to 100 ms, Redis takes a revoked token that the same node has already refused by HTTP](bugs/revoked-token-works-by-redis-after-http-refuses-it.md) |
| 3 | security | [A value that was discarded could stay in a file at its own depot until that list next changed](bugs/settled-value-stays-on-its-owners-disk.md) |
| 3 | security | [A write that waited behind a slow batch was made long after its token was revoked](bugs/waiting-write-outlives-its-revoked-token.md) |
| 3 | crash or hang | [At a depot that was cut off, `WAIT`s whose clients had gone shut every Redis client out](bugs/abandoned-waits-shut-redis-clients-out.md) |
| 3 | crash or hang | [A backlog never crosses a link that keeps failing for over a minute](bugs/backlog-never-crosses-a-link-with-outages-of-over-a-minute.md) |
| 3 | crash or hang | [In a burst of large batches, requests wait over 30 s with no answer and no refusal](bugs/burst-of-batches-waits-over-30-s-unanswered.md) |
| 3 | crash or hang | [A request to compact was never answered at a depot that was cut off between a decision and its snapshot](bugs/compact-hangs-at-a-depot-cut-off-in-mid-rollout.md) |
| 3 | crash or hang | [Two removals at different depots, each allowed by itself, could leave a swarm that could not compact](bugs/concurrent-removals-end-compaction.md) |
| 3 | crash or hang | [A removal that was cut short unseated a sound voter, so the loss of one depot in three ended compaction](bugs/cut-short-removal-unseats-a-sound-voter.md) |
| 3 | crash or hang | [A damaged depot can stay stale for over a minute while another is away, though it has all that its neighbours have](bugs/damaged-depot-stays-stale-while-another-is-away.md) |
| 3 | crash or hang | [The epoch after the delete of a deep, retried document takes every depot far past its memory](bugs/deleting-a-deep-retried-document-makes-every-depot-need-over-a-gigabyte.md) |
| 3 | crash or hang | [A depot that is killed every few seconds while it fetches an epoch does not hand in its backlog](bugs/depot-that-keeps-restarting-never-hands-in-its-backlog.md) |
| 3 | crash or hang | [An epoch can end a suspension that has just been made, so that one restart stops compaction until the absent return](bugs/epoch-ends-a-new-suspension.md) |
| 3 | crash or hang | [On a disk that has turned read-only, a large change feed never catches up](bugs/failing-disk-keeps-a-large-feed-from-catching-up.md) |
| 3 | crash or hang | [The fork runbook leaves the forked side's depots `joining`, if it has several](bugs/fork-runbook-rejoins-the-forked-side.md) |
| 3 | crash or hang | [A full disk could hang every change feed of a node for good, and the node could then not be stopped](bugs/full-disk-hangs-every-change-feed-for-good.md) |
| 3 | crash or hang | [On a hung disk the change feed never answered, and four such requests stopped the digest too](bugs/hung-disk-hangs-the-change-feed-and-the-digest.md) |
| 3 | crash or hang | [Documents stayed refused as `repairing` though their damaged table was gone](bugs/keys-stay-withheld-after-their-damaged-table-is-dropped.md) |
| 3 | crash or hang | [A founder that lagged behind busy members did not vote, so a sound swarm could not make its first epoch](bugs/lagging-founder-never-votes.md) |
| 3 | crash or hang | [A depot that lags, and is asked to compact, can seat a newcomer that has been removed](bugs/lagging-proposer-seats-a-removed-newcomer.md) |
| 3 | crash or hang | [Large writes on one HTTP/2 connection starved each other, and were refused after two minutes](bugs/large-writes-on-one-http2-connection-starve-each-other.md) |
| 3 | crash or hang | [On a geostationary path with no TCP timestamps, a depot never gets its handshake through a narrow tunnel](bugs/link-never-forms-through-a-narrow-tunnel-on-a-long-path-without-tcp-timestamps.md) |
| 3 | crash or hang | [A `follow` ticket from an earlier refounding keeps a new swarm `rejoining` for ever, with no alarm](bugs/old-follow-ticket-wedges-an-upgraded-swarm.md) |
| 3 | crash or hang | [While a hub waited for one depot's backlog, all its depots were stale and the timer made no epoch](bugs/one-backlog-at-a-hub-stops-compaction.md) |
| 3 | crash or hang | [Several `status --wait` at one depot can keep each other from returning](bugs/overlapping-status-waits-starve-each-other.md) |
| 3 | crash or hang | [Once one document's record passed 256 MiB, no empty disk could join](bugs/oversized-document-stops-every-join.md) |
| 3 | crash or hang | [Partial leaves that return to a bulk load exhaust their hub's memory](bugs/partial-leaves-that-return-to-a-bulk-load-exhaust-their-hubs-memory.md) |
| 3 | crash or hang | [One passing error kept the change feeds out of use until the disk took writes again](bugs/passing-error-stops-feeds-until-the-disk-takes-writes.md) |
| 3 | crash or hang | [A long Redis command was parsed again from its start after every read](bugs/redis-command-is-parsed-again-at-each-read.md) |
| 3 | crash or hang | [A Redis client could have a length that never ends searched again after every byte](bugs/redis-length-is-searched-again-at-each-read.md) |
| 3 | crash or hang | [Removing a newcomer while the epoch that seats it was being folded could end compaction](bugs/removal-during-a-fold-ends-compaction.md) |
| 3 | crash or hang | [With one voter removed and its replacement away, a majority of the voters called itself offline](bugs/removed-voter-and-lost-newcomer-leave-a-majority-stale.md) |
| 3 | crash or hang | [Restarted voters kept proposing a snapshot that no longer existed, and compaction stood still for many minutes](bugs/restarted-voters-keep-a-dead-candidate-alive.md) |
| 3 | crash or hang | [A depot that fetches a backlog in many small runs takes all from one neighbour, and so can miss the minute](bugs/return-waits-40-s-before-its-homecoming.md) |
| 3 | crash or hang | [One short outage leaves a depot stale for good, on a link that is two thirds full](bugs/short-outage-leaves-a-depot-stale-for-good-on-a-link-that-is-two-thirds-full.md) |
| 3 | crash or hang | [A newcomer that has already gone silent gets a seat, so that one more lost voter stops compaction](bugs/silent-newcomer-gets-a-seat.md) |
| 3 | crash or hang | [After reading everything again, the sink stopped at a row that a foreign key held](bugs/sink-stops-at-a-foreign-key-after-reading-everything-again.md) |
| 3 | crash or hang | [A delete stops the sink, if another sink's table refers to it from a schema that it may not use](bugs/sink-stops-at-a-schema-that-it-may-not-use.md) |
| 3 | crash or hang | [In a SQL_ASCII database, one escaped letter stopped the sink for good](bugs/sink-stops-at-an-escaped-letter-in-sql-ascii.md) |
| 3 | crash or hang | [With a foreign key on its table, the PostgreSQL sink stopped for good](bugs/sink-stops-for-good-at-a-foreign-key.md) |
| 3 | crash or hang | [A node that was stopping closed its store while a slow batch was still using it](bugs/store-closes-beneath-a-slow-write.md) |
| 3 | crash or hang | [A PostgreSQL trigger that refused one row stopped the sink for good](bugs/trigger-that-refuses-a-row-stops-the-sink.md) |
| 3 | crash or hang | [A trigger that refused a row with `RAISE(ROLLBACK)` stopped the SQLite sink for good](bugs/trigger-that-rolls-back-stops-the-sqlite-sink.md) |
| 3 | crash or hang | [A PostgreSQL trigger that refuses a row with an error code of its own stops the sink](bugs/trigger-with-its-own-error-code-stops-the-sink.md) |
| 3 | crash or hang | [A depot that is restored during the upgrade from 450e2491 never passes `status --wait`](bugs/upgraded-depot-that-is-restored-mid-upgrade-never-passes-status-wait.md) |
| 3 | crash or hang | [Withdrawing beaten values held thousands of whole documents in memory, however large they were](bugs/withdrawing-holds-thousands-of-large-documents.md) |
| 3 | broken promise | [Fourteen large writes took over 90 s to spread on a geostationary link, where twenty took 33 s](bugs/a-few-large-writes-miss-60-s-on-a-geostationary-link.md) |
| 3 | broken promise | [After damage to a full and failing disk, the alarm says that writes may be lost, and does not count the one that is](bugs/alarm-gives-no-count-for-a-write-lost-on-a-full-disk.md) |
| 3 | broken promise | [The background check read the kernel's cache, so rot went unseen until a reboot](bugs/background-check-reads-the-cache-and-not-the-disk.md) |
| 3 | broken promise | [A batch with a condition was quarantined at once, for a delete that its own depot had already seen](bugs/batch-falls-to-a-delete-of-a-forgotten-retry.md) |
| 3 | broken promise | [A large batch with a long `Tideline-After` took 17 s of processor time](bugs/batch-looks-for-each-write-under-each-key.md) |
| 3 | broken promise | [A batch that raced nothing was refused with 409, after a claim on its expired document had lost](bugs/batch-yields-to-a-takeover-that-it-saw-lose.md) |
| 3 | broken promise | [A browser's watch ended for good if it reconnected while its node was joining](bugs/browser-watch-ends-for-good-while-a-node-joins.md) |
| 3 | broken promise | [`carry-over`, run again, adds no waiting increments if the forked side has changed that document since](bugs/carry-over-run-again-adds-no-waiting-increments-if-the-counter-has-changed.md) |
| 3 | broken promise | [`carry-over` revokes a token that the forked side replaced, and says nothing of the new one](bugs/carry-over-says-nothing-of-a-token-that-was-replaced.md) |
| 3 | broken promise | [Two nodes could fold one cut to different snapshots, after an epoch had cut a chain of claims in two](bugs/chain-cut-by-an-epoch-folds-differently.md) |
| 3 | broken promise | [A claim on a deleted key loses to another depot's retry of the document that was deleted](bugs/claim-loses-to-a-twin-of-what-it-saw-deleted.md) |
| 3 | broken promise | [A late claim stands though the batch that it built on has lost, if their document was deleted](bugs/claim-outlives-a-batch-on-a-deleted-document.md) |
| 3 | broken promise | [A late claim stands though the batch that it built on has lost, if that was discarded and the hold has expired](bugs/claim-outlives-a-lost-batch-once-its-hold-expires.md) |
| 3 | broken promise | [A closed depot's empty list of superseded values got 503 for ever](bugs/closed-depots-empty-list-is-refused-for-ever.md) |
| 3 | broken promise | [A closed depot's superseded values are refused as lost, if the first upgraded depot got a new disk during the upgrade from `450e2491`](bugs/closed-old-depots-list-is-called-lost-after-a-new-disk-in-the-upgrade.md) |
| 3 | broken promise | [A batch on a wide document passed for a single edit, and could be listed as part of an earlier claim](bugs/combined-edits-change-a-quarantine-entry.md) |
| 3 | broken promise | [A compaction gives a `ttl` to an empty `expired` entry that had none](bugs/compaction-gives-an-empty-expired-entry-a-ttl.md) |
| 3 | broken promise | [A delete with a condition takes one document from a final batch, if 64 other writers' batches on it became final later](bugs/conditional-delete-tears-a-batch-whose-seal-is-dropped.md) |
| 3 | broken promise | [Cancel during a slow save shows a script's error, though the write was made](bugs/console-cancel-during-a-save-shows-an-error.md) |
| 3 | broken promise | [A click on another document drops what the operator has typed](bugs/console-drops-a-draft-on-a-click.md) |
| 3 | broken promise | [The console does not say that a deleted key has quarantine entries](bugs/console-hides-a-deleted-keys-entries.md) |
| 3 | broken promise | [A zone's link lists only the documents that match an earlier selector](bugs/console-keeps-a-selector-for-a-zones-link.md) |
| 3 | broken promise | [The console shows "No quorum" and "Removed" after they have ceased to apply](bugs/console-keeps-notices-that-are-no-longer-true.md) |
| 3 | broken promise | [With both superblocks damaged, a cut-off depot would not start](bugs/cut-off-depot-with-two-bad-superblocks-cannot-serve.md) |
| 3 | broken promise | [A home that has restarted while cut off refuses `EXPIREAT` with a time long past](bugs/cut-off-home-refuses-an-expireat-that-its-epoch-shows-to-have-passed.md) |
| 3 | broken promise | [A conditional deadline from a clock before 1970 tore a final batch](bugs/deadline-from-before-1970-tears-a-final-batch.md) |
| 3 | broken promise | [A batch that deletes a document and claims its key gets 409, after a write from a slow clock has lost there](bugs/delete-and-claim-in-one-batch-is-refused-beside-a-slow-clock.md) |
| 3 | broken promise | [A batch with a condition stands in part, if a delete takes the creation whose deadline it went by](bugs/delete-of-one-creation-brings-back-a-deadline-that-tears-a-batch.md) |
| 3 | broken promise | [A batch stands in part, if a delete of one creation brings back a deadline that the batch had not heard of](bugs/delete-uncovers-an-unheard-deadline-that-tears-a-batch.md) |
| 3 | broken promise | [A depot that knows its clock is wrong, and has nobody to ask, refuses writes with a ttl](bugs/depot-with-a-wrong-clock-refuses-a-ttl.md) |
| 3 | broken promise | [A minute after faults that garbled frames, some depots still held different changes](bugs/depots-differ-a-minute-after-garbled-frames.md) |
| 3 | broken promise | [The digest counted expired documents, so nodes with equal documents could have different digests](bugs/digest-counts-expired-documents.md) |
| 3 | broken promise | [The restore runbook's check passes at every later depot, once one disk has been declared gone](bugs/disk-gone-stays-set-for-the-next-restore.md) |
| 3 | broken promise | [A batch stands in part, by a deadline that a renewal has displaced](bugs/displaced-deadline-tears-a-batch.md) |
| 3 | broken promise | [A damaged depot went on refusing documents after a peer had brought their writes back](bugs/documents-withheld-after-their-writes-are-back.md) |
| 3 | broken promise | [A value that a homecoming dropped can be in no list for 30 minutes, though its depot is back](bugs/dropped-value-of-an-ended-document-is-unlisted-for-a-while.md) |
| 3 | broken promise | [An expired counter's entry has increments that raced nothing, beside those that raced the deadline](bugs/due-increments-are-listed-with-those-that-raced.md) |
| 3 | broken promise | [Earlier builds with protocol 8 could not be upgraded one at a time, and were not refused either](bugs/earlier-builds-of-protocol-8-neither-upgrade-nor-are-refused.md) |
| 3 | broken promise | [An edit shows in spite of a delete that it raced, if an epoch has brought back a creation that was quarantined when the delete was made](bugs/edit-outlives-a-delete-in-a-creation-that-came-back.md) |
| 3 | broken promise | [A plain edit is listed as `lost-claim` if the retry that created its document falls](bugs/edits-fall-with-the-retry-that-created-their-document.md) |
| 3 | broken promise | [A depot with a new disk stays stale for a minute, if it keeps the superseded values of one that has just restarted](bugs/empty-keeper-waits-a-minute-for-a-restarted-owner.md) |
| 3 | broken promise | [A put that changed nothing and raced a delete was not listed, if its depot later retried an entry that had a twin](bugs/empty-put-vanishes-with-its-depots-retry.md) |
| 3 | broken promise | [An epoch took a fallen retry off the quarantine, if its document's deadline was unsure](bugs/epoch-unlists-a-fallen-retry-of-an-expired-document.md) |
| 3 | broken promise | [`export` gave no sign that its node was stale](bugs/export-does-not-say-that-it-is-stale.md) |
| 3 | broken promise | [An export that has one document which a merge took past 1 MiB is refused by both imports](bugs/export-with-a-merged-document-cannot-be-imported.md) |
| 3 | broken promise | [A depot that once failed to store a proposed epoch kept its neighbour stale for good](bugs/failed-fetch-of-a-proposal-leaves-a-depot-stuck.md) |
| 3 | broken promise | [A batch stands in part, if its document is written again after a deadline that then falls](bugs/fallen-deadlines-successor-tears-a-batch.md) |
| 3 | broken promise | [A fetch triples the round trips of a site's other applications, whatever `--downlink` says](bugs/fetch-triples-other-applications-round-trips-whatever-downlink-says.md) |
| 3 | broken promise | [A compaction adds values to an expired document's quarantine entries, or takes some off](bugs/fold-changes-what-an-expired-document-lists.md) |
| 3 | broken promise | [A compaction can add an empty entry to the quarantine of a document that has expired](bugs/fold-lists-a-copied-deadline-as-an-empty-entry.md) |
| 3 | broken promise | [A compaction listed increments that a removal had taken, in a document that a claim had taken over](bugs/fold-lists-increments-that-a-replaced-removal-took.md) |
| 3 | broken promise | [A compaction lists, as `expired`, increments that were due to go with their document](bugs/fold-lists-increments-that-were-due.md) |
| 3 | broken promise | [A compaction lists a fallen retry whose value another depot had removed](bugs/fold-lists-the-fallen-retry-of-a-removed-value.md) |
| 3 | broken promise | [A compaction listed increments that a delete had seen, if a retry that had copied them had fallen](bugs/fold-lists-the-increments-of-a-fallen-retry.md) |
| 3 | broken promise | [A compaction lists increments that a set had replaced, once a retry of that set has been removed](bugs/fold-lists-what-a-retried-set-had-seen.md) |
| 3 | broken promise | [A compaction changes the reason of a quarantine entry from `lost-claim` to `deleted`](bugs/fold-relabels-a-lost-creation-as-deleted.md) |
| 3 | broken promise | [A compaction takes an empty `expired` entry off the quarantine](bugs/fold-takes-an-empty-entry-off-the-list.md) |
| 3 | broken promise | [A compaction takes an empty `expired` entry off the quarantine, after a discard left an earlier renewal behind](bugs/fold-takes-an-overtaken-renewal-off-the-list.md) |
| 3 | broken promise | [A fallen discard got a fallen retry's increments listed until the next epoch](bugs/fold-unlists-a-retry-with-a-fallen-discard.md) |
| 3 | broken promise | [The fork runbook revokes good tokens that were made before the fork](bugs/fork-runbook-revokes-tokens-made-before-the-fork.md) |
| 3 | broken promise | [The fork runbook carries nothing over if both sides changed a key of over 1,019 bytes](bugs/fork-runbook-stops-at-a-long-disputed-key.md) |
| 3 | broken promise | [A fourth hub ended the alarm about too few hubs, but took none of the load](bugs/fourth-hub-is-given-no-load.md) |
| 3 | broken promise | [On a full disk, a large change feed gets 507, and then so does a small one](bugs/full-disk-refuses-the-change-feed.md) |
| 3 | broken promise | [A newcomer that offers its first changes for a homecoming does not finish joining until that is over](bugs/homecoming-holds-back-a-newcomers-listing.md) |
| 3 | broken promise | [One imported deadline at "the end of time" makes export, scan and the Go client fail for all documents on its page](bugs/imported-far-deadline-breaks-scans-and-exports.md) |
| 3 | broken promise | [By HTTP/2, a large batch could never cross a geostationary link](bugs/large-batch-by-http2-never-crosses-a-satellite-link.md) |
| 3 | broken promise | [A large write that had reached other depots could be sifted as if it had never left](bugs/large-write-that-has-left-is-sifted.md) |
| 3 | broken promise | [A swarm that was shrunk to one depot is `offline` after every restart, and is told to refound](bugs/last-depot-is-offline-after-every-restart.md) |
| 3 | broken promise | [A batch with a condition stands in part, if another depot had found its document expired as part of a merged one](bugs/late-clearing-tears-a-batch-on-a-merged-document.md) |
| 3 | broken promise | [A zone's late grants that increment one field and remove another are listed, but every retry of the entry gets 409](bugs/late-increment-beside-a-removal-cannot-be-retried.md) |
| 3 | broken promise | [If a depot's certificate is revoked before its new one is in place, its leaves keep the alarm `upstream_refuses` after it is renewed and current again](bugs/leaf-calls-its-upstream-revoked-after-a-late-renewal.md) |
| 3 | broken promise | [A leaf falls minutes behind beside one other download](bugs/leaf-falls-minutes-behind-beside-one-other-download.md) |
| 3 | broken promise | [After a refound, a leaf whose monthly budget is spent sends none of its writes, and its alarms say that they still leave and that the ticket may be wrong](bugs/leaf-with-a-spent-budget-sends-nothing-after-a-refound.md) |
| 3 | broken promise | [At a leaf, a page says that it is stale while each of its documents says that it is fresh](bugs/leafs-page-says-stale-while-its-documents-say-fresh.md) |
| 3 | broken promise | [`/v1/members/NAME/writes` answers 404 for a leaf](bugs/leafs-writes-cannot-be-listed.md) |
| 3 | broken promise | [Two disks of seven leave a list of superseded values refused as lost, and its depot stale, though no value is lost](bugs/list-is-refused-as-lost-though-no-value-is.md) |
| 3 | broken promise | [Writes that both files of the log have lost raise no alarm, if both `ends` files are deleted too](bugs/log-that-goes-back-raises-no-alarm-once-its-ends-are-deleted.md) |
| 3 | broken promise | [A one-depot swarm whose folder was once copied closes its zone at every restart](bugs/lone-home-on-a-copy-closes-at-every-restart.md) |
| 3 | broken promise | [A batch stands in part, if another depot deletes its document in a batch that loses, and creates it again with a shorter `ttl`](bugs/lost-delete-lets-a-new-deadline-tear-a-batch.md) |
| 3 | broken promise | [A conditional batch stands in part if it raced a delete that damage has destroyed](bugs/lost-delete-tears-a-provisional-batch.md) |
| 3 | broken promise | [A majority of the voters says that it is offline, because depots that have only just joined are gone](bugs/lost-newcomers-keep-a-majority-stale.md) |
| 3 | broken promise | [A homecoming of many small shards, on few and slow depots, can outlast the minute](bugs/many-small-shards-outlast-the-minute.md) |
| 3 | broken promise | [The model takes a claim that was deleted for a rival of the key's next document](bugs/model-overlooks-a-plain-delete-after-a-lost-release.md) |
| 3 | broken promise | [On a geostationary link, a new disk can stay in "fetching superseded values" for over a minute](bugs/new-disk-fetches-a-list-one-segment-at-a-time.md) |
| 3 | broken promise | [The keys of values that were settled during an upgrade stay on every disk for good](bugs/notices-of-discards-outlast-the-upgrade.md) |
| 3 | broken promise | [Listing the lapsed values of a depot that has yet to be upgraded gets 503, and is told to try again](bugs/old-depots-lapsed-list-is-refused.md) |
| 3 | broken promise | [A single put could make a document of 3 MB](bugs/one-put-makes-an-oversized-document.md) |
| 3 | broken promise | [A counter that had passed 64 bits refused an increment whose result would fit](bugs/overflowed-counter-refuses-a-decrement.md) |
| 3 | broken promise | [A partial leaf refuses an edit with 503 `repairing`, and speaks of damage, while it drops a dead upstream's changes](bugs/partial-leaf-refuses-an-edit-while-it-drops-a-dead-upstreams-changes.md) |
| 3 | broken promise | [A partial leaf answers `repairing` for its own edit, and for scans, if the document's creation died with its upstream](bugs/partial-leaf-refuses-its-edit-of-a-dead-upstreams-document.md) |
| 3 | broken promise | [A partial leaf answers 422 or 504 when the idempotency key of a refused claim is used again](bugs/partial-leaf-remembers-the-key-of-a-refused-claim.md) |
| 3 | broken promise | [A read error that passes, as a home starts, deletes its sound permit. Its zones stay closed, and cannot be opened while it is cut off](bugs/passing-read-error-closes-a-cut-off-homes-zones.md) |
| 3 | broken promise | [Every manifest keeps every past cut, so it grows without bound](bugs/past-cuts-grow-without-bound.md) |
| 3 | broken promise | [Once the route to a depot had grown longer, superseded values went to it at 4 KiB a round trip until a restart](bugs/pieces-stay-small-on-a-longer-route.md) |
| 3 | broken promise | [A plain delete or deadline changes a provisional verdict at its own depot, so that the same write may be quarantined at once](bugs/plain-write-reopens-a-trial-and-loses-at-once.md) |
| 3 | broken promise | [A rebuttal waited for any slow batch, and so could come too late to defend a hold](bugs/rebuttal-waits-for-a-slow-write.md) |
| 3 | broken promise | [A depot proposed a fold of its own that a filled hole had made void, and then blamed its memory](bugs/refold-after-lost-write-raises-a-false-alarm.md) |
| 3 | broken promise | [If `refound` is run twice, a survivor on the next epoch is told that the swarm has forked, and the runbook's cure goes round in a circle](bugs/refound-run-twice-shuts-out-a-later-survivor.md) |
| 3 | broken promise | [After a refound, the dead depots' superseded values cannot be listed or retried, though the survivors have them on disk, and no alarm says why](bugs/refounded-swarm-refuses-the-dead-depots-superseded-values.md) |
| 3 | broken promise | [Refounding on a disk that had joined by a waiver gave a swarm that stayed offline](bugs/refounding-on-a-replaced-disk-gives-a-dead-swarm.md) |
| 3 | broken promise | [If a voter restarts between a removal and the next epoch, a small swarm cannot compact until an operator vouches for it](bugs/removal-and-a-restart-stop-compaction.md) |
| 3 | broken promise | [A removal that a restart cuts short keeps a newcomer from ever getting a vote](bugs/removal-cut-short-keeps-a-newcomer-from-its-seat.md) |
| 3 | broken promise | [A removal whose depot never returned kept a newcomer from its vote for ever, with no alarm](bugs/removal-whose-depot-never-returns-unseats-a-newcomer.md) |
| 3 | broken promise | [A counter is listed as expired though a plain renewal had seen it, if the claim before that renewal loses](bugs/renewal-leaves-a-sum-to-a-claim-that-falls.md) |
| 3 | broken promise | [A late renewal in a batch beats a rival batch that had claimed the expired hold](bugs/renewing-batch-beats-a-batch-that-claimed-the-expired-hold.md) |
| 3 | broken promise | [On a full or failing disk, a repeat of a stored write was refused if it came together with a new write](bugs/repeat-of-a-stored-write-is-refused-with-its-group.md) |
| 3 | broken promise | [A depot that restarts with a fast clock grants a claim on a hold that is still live, and the claim is then quarantined](bugs/restarted-fast-clock-grants-a-claim-on-a-live-hold.md) |
| 3 | broken promise | [Each restart of a depot leaves a running total, for good, in the counters that it had just incremented](bugs/restarts-leave-totals-in-counters.md) |
| 3 | broken promise | [A swarm whose nodes restarted more often than its interval never compacted on its timer](bugs/restarts-put-off-compaction-for-ever.md) |
| 3 | broken promise | [The restore runbook's check succeeds if the depot's node is not answering](bugs/restore-gate-passes-at-a-stopped-only-depot.md) |
| 3 | broken promise | [A retry that an epoch holds without what it builds on is neither shown nor listed](bugs/retry-that-waits-in-an-epoch-is-not-listed.md) |
| 3 | broken promise | [Where only one depot can be dialled, returning depots hold back their changes for 15 s in vain](bugs/returners-wait-for-a-homecoming-that-nobody-can-lead.md) |
| 3 | broken promise | [A depot went on saying that its certificate was revoked, after it had been renewed](bugs/revoked-alarm-outlasts-the-renewal.md) |
| 3 | broken promise | [A depot with a right clock can have its expired documents quarantined, though they raced nothing](bugs/right-clock-is-doubted-and-expired-values-are-listed.md) |
| 3 | broken promise | [On slow links, rival ballots and two epochs in a row can keep a depot stale past the minute](bugs/rival-ballots-after-a-heal-outlast-the-minute.md) |
| 3 | broken promise | [A depot with many undecided claims took no runs for over a minute, while the epoch that it had folded lacked a quorum](bugs/runs-wait-for-an-epoch-that-has-no-quorum.md) |
| 3 | broken promise | [A depot that keeps retrying an unreadable table can take over a minute to hand over its writes](bugs/salvage-retries-hold-up-a-damaged-depots-writes.md) |
| 3 | broken promise | [A depot's search for its dropped values takes one that was overwritten for beaten, and its list is then refused](bugs/search-for-dropped-values-takes-a-replaced-one-for-beaten.md) |
| 3 | broken promise | [A site's second depot fetches by satellite what the first has](bugs/second-depot-of-a-site-fetches-by-satellite-what-is-next-door.md) |
| 3 | broken promise | [The runbook for a lost majority left a survivor unable to start, if its third step was run twice](bugs/second-follow-line-stops-a-survivor.md) |
| 3 | broken promise | [A write that was due is listed as expired if its depot writes again in sight of a shorter deadline](bugs/second-write-gets-a-due-write-listed.md) |
| 3 | broken promise | [Discards of superseded values ignored the `Idempotency-Key`, and retries took one that had been used](bugs/settling-ignores-the-idempotency-key.md) |
| 3 | broken promise | [A running sink corrupts a SQLite file that is moved into the place of its own](bugs/sink-corrupts-a-sqlite-file-that-is-moved-into-place.md) |
| 3 | broken promise | [The sink makes no swap of unique values, if PostgreSQL logs a failed statement's parameters](bugs/sink-makes-no-swap-if-postgresql-logs-parameters.md) |
| 3 | broken promise | [A running sink writes on into a SQLite file that has been deleted, and says nothing](bugs/sink-writes-on-into-a-deleted-sqlite-file.md) |
| 3 | broken promise | [The alarm for an oversized document ended at a swap, though the document was as large as before](bugs/size-alarm-ends-at-a-swap.md) |
| 3 | broken promise | [A claim from a slow clock could revive a batch that it had seen lose, and be quarantined by it at once](bugs/slow-claim-revives-the-batch-that-it-saw-lose.md) |
| 3 | broken promise | [A write from a slow clock was listed as expired, though the document that it saw lived on](bugs/slow-clock-writes-into-a-document-with-a-successor.md) |
| 3 | broken promise | [A request to compact gets `no_quorum` if the depot's own disk stalls for five seconds, even at a sole voter](bugs/slow-disk-is-taken-for-no-quorum.md) |
| 3 | broken promise | [A return whose backlogs leave in a hundred small runs can miss the minute](bugs/small-backlogs-of-a-fleet-outlast-the-minute.md) |
| 3 | broken promise | [After heavy damage to one disk, a stalled ballot can be rescued too late for the minute](bugs/stalled-ballot-is-rescued-late-after-damage.md) |
| 3 | broken promise | [`status --wait` gave up at a depot that was joining, if the token was swarm-wide](bugs/status-wait-quits-at-a-joining-depot-with-a-swarm-wide-token.md) |
| 3 | broken promise | [During an upgrade, a depot cannot list the superseded values of one that runs the other release](bugs/superseded-values-cannot-be-listed-across-releases.md) |
| 3 | broken promise | [A large write crosses a thin link two or three times, and later writes wait behind it for over 10 s](bugs/swap-has-a-large-write-sent-twice.md) |
| 3 | broken promise | [A depot on a thin uplink that it has not been told of takes minutes to send one large write](bugs/thin-uplink-sends-a-large-write-many-times-over.md) |
| 3 | broken promise | [A depot on a thin uplink takes minutes to send a burst of small writes](bugs/thin-uplink-sends-small-writes-to-every-neighbour.md) |
| 3 | broken promise | [One node grants two claims on one version, if the first has left no trace in the document](bugs/two-claims-are-granted-on-one-version.md) |
| 3 | broken promise | [After long faults with corrupted frames, two depots had not caught up a minute after the links healed](bugs/two-depots-do-not-catch-up-after-a-long-bad-spell.md) |
| 3 | broken promise | [Two changes that an office's trigger refuses get past it, once both wait](bugs/two-refused-deletes-get-past-the-offices-trigger.md) |
| 3 | broken promise | [The runbook says that builds after 63debed upgrade one depot at a time, but this build refuses their folders and links](bugs/upgrade-runbook-misleads-for-protocol-7-builds.md) |
| 3 | broken promise | [`tideline verify` called a folder sound although its superseded values were destroyed](bugs/verify-passes-a-destroyed-list-of-superseded-values.md) |
| 3 | broken promise | [Verify passes a folder that has lost its permit](bugs/verify-passes-a-missing-permit.md) |
| 3 | broken promise | [`tideline verify` passed a shortened `superseded.spool`, and a damaged record of the time](bugs/verify-passes-a-short-spool.md) |
| 3 | broken promise | [`tideline verify` calls a folder sound although the file with an epoch's lapsed values, or a home's permit, is destroyed](bugs/verify-passes-damaged-lapsed-values.md) |
| 3 | broken promise | [A returning voter with many undecided claims waited 30 s for runs that it was itself holding back](bugs/voter-waits-for-the-runs-that-it-holds-back.md) |
| 3 | broken promise | [In a sink's table, a swap under a `DEFERRABLE` constraint waited beside an unrelated change that had to](bugs/waiting-change-holds-up-a-deferrable-swap.md) |
| 3 | broken promise | [A write to an expired key has the old document listed, if an earlier creation with longer to live has lost](bugs/write-to-an-expired-key-lists-what-was-due.md) |

<!-- end of bugs -->
