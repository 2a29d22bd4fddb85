# The journal

Each entry is a decision: the problem, the options with their numbers, and what went wrong. Figures are from the day
of writing, mostly on a shared machine; the [README](../README.md) has the current ones. Read 1, 2 and 5 first.

| | | |
|--:|---|---|
| 1 | [The job](01-the-job.md) | the target, and the arithmetic that lets only net effect travel |
| 2 | [Merging without history](02-merge.md) | lives, tallies and claims, so that a change means the same on every epoch |
| 3 | [An overlay engine of our own](03-overlay-engine.md) | why not Pebble |
| 4 | [The snapshot's layout](04-snapshot-layout.md) | folding 4 GB on one core, with hot and cold parts |
| 5 | [A difference without tombstones](05-difference-without-tombstones.md) | fetching only what changed, from an epoch of any age |
| 6 | [Naming documents on the wire](06-naming-documents-on-the-wire.md) | from a hundred bytes a change toward ten |
| 7 | [Live sync](07-live-sync.md) | trees for changes, a torrent for backlogs |
| 8 | [Agreeing on the next epoch](08-agreement.md) | Paxos as gossip, among disks that may have been rolled back |
| 9 | [Finding the swarm](09-finding-the-swarm.md) | eight neighbours, and knowing of a majority without clocks |
| 10 | [The transport](10-transport.md) | TLS over TCP with BBR, and certificates that never expire |
| 11 | [The fetch storm](11-the-fetch-storm.md) | 200 depots that want the same epoch at once |
| 12 | [Watches](12-watch.md) | one ring, and never a silent gap |
| 13 | [Bugs found by simulation](13-bugs-found-by-simulation.md) | each with its seed and its fix |
| 14 | [Checking the promises from outside](14-black-box-check.md) | a check written from the documents alone |
| 15 | [Standing in for 599 depots](15-standing-in-for-the-swarm.md) | measuring one full-size node on one machine |
| 16 | [Keeping busy documents decoded](16-the-write-path.md) | a write must read what it replaces, and that was the cost |
| 17 | [Where one core goes](17-one-core-under-load.md) | what only a full-size profile showed |
| 18 | [The console and the metrics](18-console.md) | counting what has no list |
| 19 | [The Redis protocol](19-redis.md) | a borrowed parser, and writes that see |
| 20 | [A lost majority](20-a-lost-majority.md) | a new swarm that descends from the old |
| 21 | [Holding back changes](21-holding-back.md) | those that outrun what they were built on |
| 22 | [On real machines](22-on-real-machines.md) | the main job at full data and rate, and where its seconds go |
| 23 | [A backlog of any size](23-long-runs.md) | runs in pieces, so that a huge offline import fits in memory |
| 24 | [Letting a client's write overtake a long run](24-writes-that-overtake.md) | the lock behind slow writes during a rejoin |
| 25 | [Mending the log](25-mending-the-log.md) | parity under each fsync, so that a flipped bit costs no write |
| 26 | [Orphans](26-orphans.md) | writes that outlive what they built on, and when to stop waiting |
| 27 | [Reading it afresh](27-reading-it-afresh.md) | requests that got no answer, and other things that a second look found |
| 28 | [Packing runs](28-packing-runs.md) | a backlog in half the bytes |
| 29 | [A cheaper rebuild](29-a-cheaper-rebuild.md) | paths and phrases in the manifest, and work put off until the next fold |
| 30 | [Waits on a crowded core](30-waits-on-one-core.md) | lower priority for background jobs, and marks that their writer sheds |
| 31 | [Three corners](31-corners.md) | retries that counted twice, a full gate, and why concurrent sets cannot be exact |
| 32 | [Who gets the uplink in a storm](32-who-gets-the-uplink.md) | snapshots before the backlog |
| 33 | [Pruning](33-pruning.md) | what a depot created and deleted while away need not travel |
| 34 | [A third check from outside](34-a-third-outside-check.md) | crowded fields, churn, ties, rot and orphans, and every round by commit |
| 35 | [Giving up on evidence](35-giving-up-on-evidence.md) | why no length of wait was right |
| 36 | [A pool of one](36-a-pool-of-one.md) | an increment that left its writer's quarantine entry |
| 38 | [Sharing out the scanning](38-sharing-the-scanning.md) | why depots that stayed in touch were slowest |
| 39 | [Taking in a backlog](39-taking-in-a-backlog.md) | logging runs packed, putting flushes off, and a coder that would go no faster |
| 40 | [A core with nothing to spare](40-a-core-with-nothing-to-spare.md) | why a fetch should not outrun its builder, and a cheaper fsync |
| 41 | [Returns, seen from outside](41-returns-seen-from-outside.md) | glimpses, convoys and pooled counters; a fetch that never ended |
| 42 | [Pieces in a pipeline](42-pieces-in-a-pipeline.md) | why fairness kept a large backlog from spreading |
| 43 | [Concurrent discards](43-concurrent-discards.md) | a discarded tally that came back, and what a pool's size proves |
| 44 | [A fetch that is overtaken](44-a-fetch-that-is-overtaken.md) | three tries at letting a slow link finish |
| 45 | [First things first, on one core](45-first-things-first.md) | the builder before the backlog, unpacking off the loop, and why clients still wait |
| 46 | [A fetch on a long path](46-a-long-path.md) | `geo` with real TCP: guessing ranges, steadier windows, and BBR's pauses |
| 47 | [Passing a run on as it comes](47-passing-a-run-on.md) | seven seconds a hop, and a promise that went round for ever |
| 48 | [What grows](48-what-grows.md) | differences and memory level off, writers do not; `scatter` at full size |
| 49 | [A number as one symbol](49-a-number-as-one-symbol.md) | quicker unpacking, and a rebuild that would go no faster |
| 50 | [Heavy and distant returns](50-heavy-and-distant-returns.md) | the outside check with backlogs of megabytes and long paths, and two ways for a disk not to join |
| 51 | [Joining in a storm](51-joining-in-a-storm.md) | when an empty disk may serve, and requests that outran a fetch |
