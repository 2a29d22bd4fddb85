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
