# Taking in a backlog

**Status:** its first change, the outline, is in use. Its second, the respite, was [measured and deleted](74-deferred-flushes.md). Unpacking was later [moved off the loop](45-first-things-first.md) and [made quicker](49-a-number-as-one-symbol.md).

**Summary:** when a third of the depots return, every node must store about 2.7 million changed fields. We stopped parsing and compressing them again after they had been unpacked, and put off writing them to disk tables until the storm was over.
That made a backlog show 1.5 to 1.8 times sooner. Attempts to speed up the decoder itself gained nothing. The work also uncovered three bugs, two of which lost acknowledged writes.

**Background.** A *run* is a writer's backlog, with one *row* for each field. A node unpacks it, writes it to the log, and adds it to the *memtable*, the part of the overlay that is in memory. A full memtable is *frozen*, and then *flushed* to a table on disk.
A *checkpoint* flushes everything, so that the log can be emptied. The *ledger* is a node's second copy of its own writes.

2027-01-04

**The problem.** When a third of the depots return, every node takes in about 2.7 million rows. Profiles from one-core VMs put unpacking at 2.7 s, compressing the same rows again for the log at 1.1,
reading them three more times at 1.2, the memtable at 0.75, and flushing it, in the thick of the storm, at 1.75. We set out to halve the time from a run's arrival until it shows. **We reached 1.5 to 1.8 times.**

**What was kept.**

1. **An outline** (`cea4a9a`). While a run is being unpacked, we note where each row ends and which changes it builds on, and we keep the packed bytes. Later steps then need not parse it again, and the log stores the run as it came.
2. **A respite** (`9e80028`). While runs pour in, up to three full memtables are frozen and not flushed. Nobody waits for a flush, so this moves it past convergence; it saves no work.
   Freezing was chosen over one large memtable, which would grow its index under the readers' lock, and stay in memory for a whole flush more.

**Measured** with `BenchmarkBacklog`, once each. The machine was shared, and so overloaded that the same build varied by half from minute to minute. So the three builds ran at once on one core, and met the same noise:
compare along a row only. Figures are the processor's nanoseconds for each row until the last run shows, and then (in brackets) until all is flushed and merged.

| Runs | Rows | Before (`ba742fd`) | Outline (`147394c`) | And respite (`3ed3e65`) | The overlay's memory, MiB |
|---|---|---|---|---|---|
| `freight`, 200 | 2.7 M | 1,897 (43) | 1,515 (40) | **1,097** (410) | 163 to 262 |
| `freight`, 20 | 2.3 M | 1,423 (101) | 1,059 (59) | **772** (306) | 172 to 213 |
| `scatter`, 40 | 1.0 M | 2,079 (91) | 1,693 (82) | **1,385** (350) | 120 to 118 |
| `churn`, 100 | 1.2 M | 2,101 (105) | 1,666 (100) | **1,181** (548) | 102 to 100 |
| `large`, 200 | 0.44 M | 23,186 (11,908) | 14,794 (10,757) | **14,003** (11,967) | 171 to 426 |

The benchmark has no live changes, and stops for each flush. On a real node live changes share the memtables, so the respite may run out before the storm does. It does on `large`, which pays the memory and gains next to nothing.
A read just after the last run took 6 µs instead of 15 on the first row, as it finds memtables and not tables.

**The price is a restart in mid-storm,** which must unpack and flush all that was set aside: 3.6 s of processor for the first row, against 0.13 s. On a slow core that would pass the guard of 5 s, until the flush has been made.

**What failed.** Three quarters of what is left is unpacking, and a third of that is in `Flag`, the function that decodes one yes-or-no choice. Nanoseconds to unpack a row, on two cores, all at once as above:

| As it is | Trees without branches (`950e4ff`) | And flags with them | Built with a profile |
|---|---|---|---|
| 454, 428 | 474, 455 | 454, 430 | 474, 454 |

We had blamed mispredicted branches, but the compiler had removed them already. Only fewer flags a row would help, and that is a new format. Keeping times apart from rows (`147394c`) gave 3%.

**Not built.** *A run as a layer of its own* would save the memtable's quarter of what is left, but a storm would leave 200 layers for every scan to merge, and layers would no longer be in the log's order, which repair relies on.
*Unpacking off the loop* saves nothing on one core. The [limit on runs' share of the loop](32-who-gets-the-uplink.md) stays, still with no evidence either way.

## Two older bugs

The respite changed the simulator's schedules, and two of its first 4,000 histories failed.

- **An acknowledged write was lost** (`28e1226`). A full disk took a write's record, but not the [parity and the sync marker](25-mending-the-log.md) that follow it. The node restarted, found the record, and could not checkpoint. The client sent the write again,
  and was told that it had succeeded. Then a bit of the record flipped, which made it look like a write that had never finished. Now a repeat of an earlier start's write is refused while the log has failed.
- **Compaction stalled for good** (`0a6cbbc`). The only copy of a proposed snapshot was damaged, and its holder folded a sound one. But it went on serving the damaged copy for as long as anyone was fetching it, and two nodes took turns to.

**Later: the respite had a flaw.** With several memtables in one checkpoint, a crash could fall between their flushes. The restart then found only the last one's changes in the log, and wrote them to the ledger
under the name of the file that held them all. With rot in the overlay as well, acknowledged writes were lost with no alarm. The simulator found it (seed 4003375) after tens of thousands of histories had passed. A ledger file is now never replaced by one that begins later.
