# Waits on a crowded core, and documents that everyone writes

**Status:** its first half, a lower priority for background jobs, is in use. [Entry 57](57-when-to-compact.md) removed the special case in its last section. Its second half was replaced by [entry 65](65-the-merge.md), in which a value names at most four rivals.

**Summary:** two causes of slow requests. On a single core, requests queued behind background jobs, and running those jobs at a slightly lower priority about halved the waits.
And a document that all 600 depots wrote took seconds to read, because each value named nearly every other. Having a writer drop the names that no longer mattered brought that to a few hundred milliseconds, which still missed the 50 ms bound.

**Background.** A *slot* is one writer's place in one field. The value there carries *marks*, which name the other writers' values that it has replaced. A mark is *spent* once its target has been overwritten anyway.
The *stand-in* is the program that played the other depots ([entry 15](15-standing-in-for-the-swarm.md)). A pair such as "50 / 73" is the wait of a read and of a write.

2027-01-04

All figures are single runs on a shared machine with a load average of 45 to 75, and a shared disk. Waits are read / write, in ms.

## Who the requests wait for

**The problem.** A depot has one core for its node, its clients and its network. So we held the clients to the node's core (`bench node --crowded`), beside a program
that took 30% of it in small bursts. `e50406d` then missed the 50 ms guard at p99.9: 50 / 73 at rest and 41 / 61 while folding, though with tracing on.

`perf sched` showed why. The kernel takes a core from a busy thread only at its 4 ms tick, a request is half a dozen wake-ups, and each can wait behind every busy thread.
Our `runtime.Gosched` calls meant nothing to the kernel. The busiest moments were garbage collections, of about 50 ms of processor time each, on eight threads. They were long because
the relay's store of recent changes (its *tail*) had two pointers for every change.

**Options.** We sent 100 requests a second for 12 s, while two background jobs computed digests without a pause. *Niceness* is Linux's measure of low priority.

| The background jobs | p90 | p99 |
|---|---|---|
| call `Gosched`, as before | 14 / 13 | 28 / 36 |
| do not yield | 12 / 12 | 24 / 30 |
| call `sched_yield` | 11 / 10 | 26 / 27 |
| have threads of their own, and call `sched_yield` | 10 / 9 | 22 / 28 |
| … and every thread asks for 0.3 ms slices | 11 / 12 | 28 / 31 |
| **have threads of their own, at niceness 5** | 6 / 8 | 15 / 19 |
| … at 15 | 6 / 6 | 15 / 18 |

The others were switches in a throwaway build. Four of Go's threads rather than eight were worse (p99 41 / 62 against 37 / 44). We took niceness 5, on one core only, and
the tail now keeps its rows in pages. With and without the lower priority, `ff140a4` gave 28 / 41 against 89 / 108 while folding, and 28 / 50 against 41 / 89 in a storm.
The rejoin took 14.6 s against 16.0, and the fold 18.7 s against 14.2, though it also happened to use 7.6 s of processor against 4.9.
The price is real on a core with nothing to spare: on 25 one-core VMs under full load, two folds outlasted the commit's 45 s wait.

**A wrong guess.** We first lowered every job. The flush then fell behind, and on `churn` 30 writes were refused as busy. Flushes and the log's fsync now keep their priority.
That exposed an older flaw. When the buffer of recent changes (the *memtable*) was full, clients were refused along with peers, though peers had filled it. Clients now have an eighth of it to themselves. None was refused after that.

## Documents that everyone writes

**The problem.** In `scatter` any depot writes any key. Our benchmark had sent only each hour's net effect, which hides most marks. When it made every change, for only five minutes, requests waited for seconds.
A field with 600 writers had up to 600 marks on each of its 600 values.

| Option | |
|---|---|
| Each replica drops the marks that it finds spent | Two could fold different hashes from one cut (entry 17) |
| A mark says "all before this time" | It would silently replace a cut-off depot's concurrent value |
| Every write carries all of its slot's marks | Every `freight` write would repeat one, for the sake of a few documents |
| **The writer sheds them:** a value names its own slot's last entry, and repeats only the marks that still matter | Chosen. It is part of a change, so every fold agrees, and it needs no new field |

This has a price. Two entries of one slot can now be combined only if none of that writer's changes is missing between them. A swap can leave such a gap in the memtable, so the memtable now ignores what the snapshot already holds.
With shedding forced at every chance, the merge model and 2,000 simulated histories passed.

| Five minutes of `scatter`, p99.9 | At rest | Folding |
|---|---|---|
| before (`e50406d`) | 500 / 3,406 | 500 / 23,208 |
| shedding only marks spent for two seconds; writers' names remembered (`66dd6b2`) | 341 / 1,305 | 500 / 10,772 |
| shedding at once (`8070302`) | 158 / 413 | 281 / 889 |
| crowded documents kept decoded, for reads too and across flushes; lower priority (`8f06ec4`) | 108 / 192 | 158 / 281 |
| a crowd's marks united before they are applied; memory reused (`ff140a4`) | 61 / 192 | 131 / 232 |

The second row's delay of two seconds was meant to keep a replaced value from showing again as a conflict. But in the hottest field everyone has written within two seconds, so nothing was shed.
The third row also made the stand-in more faithful: it had let every depot hear of a replacement at once, so no field was ever hot.

**The guard is still missed.** Marks no longer grow with time, but a document with 2,400 entries that is not in the cache of busy documents takes
milliseconds to read from every table, and writes queue behind one another. Their garbage brings a collection every three or four seconds.
After a whole hour (`8f06ec4`) there are more and larger tables: 158 / 192 at rest, and 281 / 7,339 during a fold of 175 s.

The check at the end of that run found two documents showing their first values again. That was the stand-in's fault. It remembers a slot's marks
only once a document is busy, so its writers had dropped marks that they did not know they had. A real writer reads its whole slot. The stand-in now keeps the mark on the imported value; the audit is unchanged.
A small swarm (`--depots 100 --docs 50 --rate 200 --epoch 4m`) gave 92 such answers before that, and none after.

## Durable writes

We profiled them again and changed nothing for their sake. System calls are 26%, the rest of `net/http` about as much, and staging 17%: see entry 16.

## Later: a slow core cannot afford it

On 30 one-core VMs under full load, the slowest machine's fold took 65 s and then 82 s at the lower priority, against 26 s idle. It outlasted the commit, and fell 11 s behind in live sync.
A thread's priority cannot be raised again, so a node whose fold took over 20 s runs the next at normal priority. Its clients wait a little longer, and it stays in the swarm.
