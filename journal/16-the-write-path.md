# Keeping busy documents decoded

**Status:** in use, as `view.Recent`. [Entry 107](107-where-a-slow-request-waits.md) partly reverses it.

**Summary:** a write must read its document to know what it replaces, and that read took 29% of the processor. A node now keeps its busy documents decoded, and brings each up to date from where it left off.
Durable writes on one core rose from 6,800 a second to 10,600. The aim of 15,000 was missed.

2027-01-04

**The problem.** 64 clients got 6,500 to 6,800 durable writes a second from one core, against a bar of 15,000. The disk was not the limit: the node was 94%
busy. A write must know what it replaces, and reading the document took 29% of the CPU: 22% in walking the memtable's chain, up to 256 rows for a busy key,
and 6% in finding the document in its snapshot block.

**Options.** Only the last was built.

| | |
|---|---|
| Join the memtable's chains sooner | Every remote change would pay for it, 600 for each local one, and the snapshot would still be read |
| Do not load long values for a write | Most of the snapshot's 6% was the search, not the values, and the size check and retries need them |
| Cache documents, and drop those that peers change | A lookup for each of 30,000 remote changes a second, and a race to get wrong |
| **Cache documents with the memtable position that they were read at** | Chosen |

The memtable is append-only and joining is idempotent. So a remembered document is brought up to date by joining the rows above its position, whoever wrote
them, and nobody has to tell the cache anything. A freeze, flush, merge, swap or repair empties it. It holds at most 8 MiB, and copies its strings so that it
keeps no block alive (`view.Recent`).

**Measured,** on a shared and busy machine. Reading fell from 29% of the CPU to 5.5%, and the rate went from 6,800 to 10,600 in consecutive runs. We then took
`fmt` out of the answer (2% of the CPU) and reused the memory for resolving; the noise was larger than either.

**What is left** is flat. `net/http` and its system calls take about 35%, staging 16%, the fsync 6%, encoding for eight neighbours 6%, and the scheduler 7%.
The same binary gave between 8,300 and 14,200 a second as other work came and went, so we count the bar as missed. Meeting it with room to spare needs a
leaner HTTP server, which we judged not worth owning. Batches, and pipelines on the Redis port, avoid that cost.

**Processors.** Writes a second on one core, two runs each, by `GOMAXPROCS`:

| 1 | 2 | 4 | 8 | 8, with `GOGC=400` |
|---|---|---|---|---|
| 2,700; 2,800 | 18,000; 11,100 | 17,600; 13,600 | 8,900; 14,200 | 12,500; 13,600 |

We had guessed that one would be the fastest, having no threads to switch between. It leaves the core half idle, presumably because nothing else runs
while the leader is in its fsync, so no group forms. The others cannot be told apart here, and eight is better for waits (entry 17), so it stays.
