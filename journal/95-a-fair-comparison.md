# A fair comparison

**Status:** in use. [The comparison](../docs/comparison.md) has the results.

**Summary:** we used to say that Tideline rejoins in 1.7 s, against 11 s for Yjs and 78 s for PouchDB. That was one run of each, on loopback. We ran it again over imitation satellite links, three times each,
with a short outage as well as a long one, and with cr-sqlite and NATS added. Tideline now wins one case of four, and the page says so.

## The problem

The first comparison flattered Tideline in three ways.

- Loopback has no delay, so Tideline's extra round trips cost nothing.
- The only outage was a huge one, where sending the net change pays most.
- The link healed just after a compaction, so a returning Tideline node needed only a snapshot. A real one also needs the changes made since.

These were its results, in seconds, at `908b2e2`:

| On loopback | Tideline | Yjs | PouchDB |
|---|--:|--:|--:|
| 100,000 documents, three runs | 0.65 to 0.99 | 7.4 to 9.7 | 27 to 30 |
| 1,000,000 documents, one run | 1.7 | 10.7 | 78 |

A million documents were not run again, because PouchDB alone takes over ten minutes for each run at a tenth of that.

## The decisions

**Real packets, and not a proxy that delays.** A proxy ends each TCP connection on loopback, so it hides TCP's slow start and its recovery from loss. On `geo` those turned out to be most of the time.
So each replica has a network namespace, behind the same link as in the main benchmark. Through a proxy, a tiny return takes Tideline 5.6 round trips. With real packets, a short one takes 7.4.

**The same congestion control for all.** Tideline asks the kernel for BBR, because the usual default crawls at 1% loss ([entry 10](10-transport.md)). Anyone can set that for a whole machine, so every system gets it.

**The others are tuned for the link.** PouchDB keeps its connections open and its checkpoints local. NATS gets timeouts that are longer than a round trip, since with its default of one second it could not even dial on `geo`.
We did not measure what each setting gained.

**How to put documents in NATS.** A JetStream stream has one writing site, and nothing merges two streams. There were three ways, and we built only the last.

| | |
|---|---|
| One key-value bucket, replicated by Raft | A site that is cut off cannot write, so it cannot play at all |
| A stream of every edit at each site, mirrored at the other | It would send a million messages for 30,000 changed documents |
| **A stream at each site that keeps one message for each document,** with that site's net edits | It sends only the net change, as the other systems do. This is the best case for NATS that we could think of |

**Each system's answers are checked.** A marker that shows does not prove that the writes before it have come, since no system promises that order. So the clock stops only when 100 sample documents are equal too.
Then every changed document is read from both replicas, and compared with what the writes alone say that it should hold.

## What went wrong

- **The audit failed Tideline on the first try.** It required both replicas to list the same conflicts. But a beaten value now stays only at the depot that wrote it ([entry 86](86-superseded-values.md)).
  The audit now requires equal documents, and counts a value as listed if either replica lists it.
- **It then failed PouchDB in two long runs on `leo`,** with 153 and 7 documents unequal. We opened both pairs of databases afterwards, and every revision was equal. A document that both sides changed
  moves to the end of PouchDB's feed, behind our marker, so the audit could read it too early. It now waits for one more marker. The two runs had taken 64.2 and 62.7 s, and took 65.2 and 58.1 s when they were repeated.
  The same effect means that PouchDB's times are a little too kind.
- **NATS took 55 s on `geo` for a few kilobytes, every time.** We suspected our own settings, and traced both servers. They were connected after 6 s, and the mirrors asked for their streams 40 s after that.
  Its source shows why: a mirror waits 30 s for an answer, and then backs off. We left it so, as that is what a user would get, and the page says how much of the time it is.
- **The comparison found a fault of Tideline's own.** It received 119 kB for a return that cost Yjs 28 kB. [The next entry](96-where-a-long-path-goes.md) is about that.

## The runs

Two replicas, each on one core, hold the same [`freight`](../docs/bench.md#workloads) documents of 1.3 KB. The link is cut, and both go on taking writes over HTTP, 100 to a request.
The replica that *stays* compacts three times, and then takes the last seventh of its writes. The link heals, while a client makes 50 reads and 50 writes a second on the replica that *returns*.
The rejoin ends when each side shows the other's last write, and 100 sample documents are equal. Afterwards the audit reads every changed document from both.

| Outage | Documents | Writes on the side that stays | On the side that returns | Documents changed |
|---|--:|--:|--:|--:|
| long | 100,000 | 1,000,000 | 50,000 | about 30,000 |
| short | 10,000 | 7,000 | 1,000 | about 760 |

The link carries real packets, with [the benchmark's](../docs/bench.md#links) delays, speeds and 1% loss. Both ends are on a satellite, so data flows at 15 Mbit/s on `leo` and 3 Mbit/s on `geo`.
Only the returning replica can dial. Every system gets TCP's BBR congestion control, which suits lossy links and which Tideline would otherwise have had alone.

| System | How it is run |
|---|---|
| Tideline, at `28568c4` | With its defaults and the link's speeds. The returning node has `--no-vote`, so that the other can compact alone. |
| Yjs 13.6.33 | In memory, with a `Y.Doc` for each depot's 5,000 documents, so that requests get in between depots. Our server swaps state vectors, and then V2 updates, deflated. |
| cr-sqlite 0.16.0 | Its WebAssembly build, in memory, with a column for each field. Our server sends the rows of `crsql_changes`, 1,000 at a time, deflated. |
| PouchDB 9.0.0 | On LevelDB, with a live `sync` against `express-pouchdb` in batches of 500. Connections are kept open, and checkpoints are local, to save round trips. Answers are gzipped, and requests are not. |
| NATS 2.15.3 | Two real servers with JetStream on disk, joined as leaf nodes with the best compression. Each site keeps its net edits of each document in a stream, and mirrors the other's. Our client merges them at each read. |

The other four are given the usual remedy for counters: each replica adds to a field of its own, and a read sums them.

### All the figures

Measured on 2027-01-05, on six VMs of three cores each. One VM played all five systems in turn, for one link and one seed. A figure is the median of three runs unless it says otherwise, and the last three rows are totals.
A write is *shown* by a read, *listed* among the conflicts at either replica, or *gone*. Bytes are those of whole packets. The raw lines are in `lab/peers/results`.

| 100,000 documents, `leo` | Tideline | Yjs | cr-sqlite | PouchDB | NATS |
| --- | --: | --: | --: | --: | --: |
| Rejoin, s (every run) | 2; 2.3; 2.4 | 6.6; 6.6; 6.7 | 14.5; 16.6; 18.6 | 58.1; 62.2; 65.2 | 59.7; 68.1; 120 |
| Until a tenth of the bytes had come, s | 0.8 | 0.88 | 1.8 | 9.1 | 60.3 |
| Received by the returning replica, MB | 0.6 | 3 | 1.2 | 26.2 | 2.5 |
| Sent by it, MB | 0.048 | 0.23 | 0.19 | 9.6 | 0.32 |
| Longest wait for a read, ms | 18.4 | 1,470 | 521 | 359 | 81.4 |
| Longest wait for a write, ms | 18.5 | 1,470 | 521 | 379 | 97.5 |
| Processor time of both replicas, s | 0.87 | 8 | 21.5 | 69.1 | 18.1 |
| The returning replica's peak memory, MB | 91.6 | 1,022 | 357 | 243 | 173 |
| The other's peak memory, MB | 265 | 958 | 371 | 315 | 173 |
| The outage's writes, s | 62 | 25.7 | 117 | 385 | 152 |
| Its three compactions, s | 0.83 | 0.002 | 0.004 | 80.8 | 0.004 |
| Disk after the outage, MB | 50.2 | 0 | 0 | 225 | 168 |
| Increments: shown / listed / gone | 945,238 / 0 / 0 | 945,238 / 0 / 0 | 945,238 / 0 / 0 | 944,249 / 989 / 0 | 945,238 / 0 / 0 |
| Uncontested fields: shown / listed / gone | 253,209 / 0 / 0 | 253,209 / 0 / 0 | 253,209 / 0 / 0 | 253,159 / 50 / 0 | 253,209 / 0 / 0 |
| Losers in contested fields: listed / gone | 2,068 / 0 | 0 / 2,068 | 0 / 2,068 | 2,068 / 0 | 2,068 / 0 |

| 100,000 documents, `geo` | Tideline | Yjs | cr-sqlite | PouchDB | NATS |
| --- | --: | --: | --: | --: | --: |
| Rejoin, s (every run) | 19.5; 23.5; 25.4 | 21.1; 22.2; 23 | 21.6; 21.9; 22.1 | 339; 356; 492 | 138; 145; 191 |
| Until a tenth of the bytes had come, s | 7.3 | 9.3 | 7 | 65.8 | 77.7 |
| Received by the returning replica, MB | 0.62 | 3 | 1.2 | 26.4 | 2.5 |
| Sent by it, MB | 0.066 | 0.36 | 0.23 | 10.7 | 0.61 |
| Longest wait for a read, ms | 35 | 807 | 433 | 419 | 79 |
| Longest wait for a write, ms | 35.1 | 807 | 432 | 473 | 111 |
| Processor time of both replicas, s | 5 | 13.3 | 23.9 | 157 | 40.5 |
| The returning replica's peak memory, MB | 80.9 | 1,036 | 348 | 187 | 214 |
| The other's peak memory, MB | 266 | 951 | 372 | 343 | 157 |
| The outage's writes, s | 65.9 | 23.5 | 110 | 376 | 141 |
| Its three compactions, s | 0.74 | 0.003 | 0.004 | 76.3 | 0.004 |
| Disk after the outage, MB | 50.6 | 0 | 0 | 242 | 160 |
| Increments: shown / listed / gone | 945,238 / 0 / 0 | 945,238 / 0 / 0 | 945,238 / 0 / 0 | 944,249 / 989 / 0 | 945,238 / 0 / 0 |
| Uncontested fields: shown / listed / gone | 253,209 / 0 / 0 | 253,209 / 0 / 0 | 253,209 / 0 / 0 | 253,159 / 50 / 0 | 253,209 / 0 / 0 |
| Losers in contested fields: listed / gone | 2,068 / 0 | 0 / 2,068 | 0 / 2,068 | 2,068 / 0 | 2,068 / 0 |

| 10,000 documents, `leo` | Tideline | Yjs | cr-sqlite | PouchDB | NATS |
| --- | --: | --: | --: | --: | --: |
| Rejoin, s (every run) | 0.87; 0.9; 1.4 | 0.53; 0.65; 0.68 | 0.78; 0.95; 1 | 2.4; 2.6; 2.9 | 13; 15.9; 16.3 |
| Until a tenth of the bytes had come, s | 0.32 | 0.31 | 0.39 | 1.4 | 11.6 |
| Received by the returning replica, MB | 0.021 | 0.028 | 0.015 | 0.38 | 0.035 |
| Sent by it, MB | 0.015 | 0.009 | 0.008 | 0.56 | 0.054 |
| Longest wait for a read, ms | 75.2 | 158 | 471 | 182 | 16.9 |
| Longest wait for a write, ms | 75.6 | 158 | 467 | 185 | 18.4 |
| Processor time of both replicas, s | 0.25 | 0.52 | 1.3 | 2.1 | 4.2 |
| The returning replica's peak memory, MB | 21.4 | 81.8 | 127 | 81.6 | 62.8 |
| The other's peak memory, MB | 24.8 | 78.4 | 122 | 81.7 | 56.9 |
| The outage's writes, s | 0.6 | 0.3 | 0.68 | 1.6 | 1.3 |
| Its three compactions, s | 2.5 | 0.004 | 0.008 | 0.73 | 0.007 |
| Disk after the outage, MB | 4.5 | 0 | 0 | 12.9 | 14.7 |
| Increments: shown / listed / gone | 7,225 / 0 / 0 | 7,225 / 0 / 0 | 7,225 / 0 / 0 | 7,120 / 105 / 0 | 7,225 / 0 / 0 |
| Uncontested fields: shown / listed / gone | 4,393 / 0 / 0 | 4,393 / 0 / 0 | 4,393 / 0 / 0 | 4,358 / 35 / 0 | 4,393 / 0 / 0 |
| Losers in contested fields: listed / gone | 128 / 0 | 0 / 128 | 0 / 128 | 128 / 0 | 128 / 0 |

| 10,000 documents, `geo` | Tideline | Yjs | cr-sqlite | PouchDB | NATS |
| --- | --: | --: | --: | --: | --: |
| Rejoin, s (every run) | 9.4; 9.5; 11.7 | 4.6; 4.7; 4.8 | 5; 5.3; 5.5 | 21.8; 22; 26.8 | 54.8; 55.1; 55.2 |
| Until a tenth of the bytes had come, s | 2.9 | 2.7 | 2.8 | 10.4 | 18.4 |
| Received by the returning replica, MB | 0.03 | 0.028 | 0.015 | 0.4 | 0.041 |
| Sent by it, MB | 0.028 | 0.019 | 0.015 | 0.65 | 0.13 |
| Longest wait for a read, ms | 25.8 | 255 | 438 | 138 | 44.6 |
| Longest wait for a write, ms | 29 | 256 | 424 | 146 | 44 |
| Processor time of both replicas, s | 1.9 | 1.5 | 2.5 | 8.2 | 11.8 |
| The returning replica's peak memory, MB | 22 | 81.9 | 142 | 96.8 | 93 |
| The other's peak memory, MB | 25.6 | 79.2 | 139 | 81.6 | 58.2 |
| The outage's writes, s | 0.65 | 0.29 | 0.72 | 1.3 | 1.1 |
| Its three compactions, s | 2.5 | 0.006 | 0.008 | 0.56 | 0.016 |
| Disk after the outage, MB | 4.5 | 0 | 0 | 12.9 | 14.7 |
| Increments: shown / listed / gone | 7,225 / 0 / 0 | 7,225 / 0 / 0 | 7,225 / 0 / 0 | 7,120 / 105 / 0 | 7,225 / 0 / 0 |
| Uncontested fields: shown / listed / gone | 4,393 / 0 / 0 | 4,393 / 0 / 0 | 4,393 / 0 / 0 | 4,358 / 35 / 0 | 4,393 / 0 / 0 |
| Losers in contested fields: listed / gone | 128 / 0 | 0 / 128 | 0 / 128 | 128 / 0 | 128 / 0 |

### Caveats

- **NATS's times are mostly its timers.** Its servers reconnected within a few seconds. But a mirror that has asked for its stream and had no answer waits 30 s, and then longer each time, before it asks again.
  The second row of each table shows how long little was moving. An application that fetched the stream itself, as soon as the link was back, would not wait so. We did not build one.
- **Yjs, cr-sqlite and PouchDB are told the moment that the link heals.** Tideline and NATS must find out by dialling, and their times include that. It cost Tideline up to 0.6 s.
- **The guarantees differ.** Only Tideline syncs each write to disk before it answers, and only it encrypts the link. PouchDB and NATS write to disk without waiting. A crash would have cost Yjs and cr-sqlite everything.
- **The languages differ.** Tideline and the NATS server are Go, and the rest is JavaScript or WebAssembly. Yrs, CouchDB and cr-sqlite's native extension should all use less processor time, and were not measured.
  NATS's processor time and memory include our client's.
- **The servers around Yjs and cr-sqlite are ours,** so their waits depend on how we cut up the work. Smaller pieces would shorten the waits.
- **Two replicas are not a swarm.** Nothing here shows many depots returning at once, which is what Tideline is for. For that, see [the benchmark](../docs/bench.md).
- **Two of PouchDB's long runs on `leo` were repeated,** because our audit had started too early. Their first times, above, were much the same.
- A longest wait is one sample, and a short rejoin draws fewer. Memory is the peak of anonymous resident pages during the rejoin, so it leaves out the kernel's file cache.
