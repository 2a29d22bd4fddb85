# Deferred flushes, measured and deleted

**Status:** deleted, though `4f9d668` later made merges of tables wait for a rejoin again. This entry reverses the *respite* of [39](39-taking-in-a-backlog.md) and the fourth change of [45](45-first-things-first.md).

**Summary:** during a storm a node put off flushing its memtables, merging its tables and scrubbing its disk, to leave the processor to the rejoin.
That had never been measured on a whole rejoin. When it was, it saved no time that we could see, and cost memory.

## What it was
While runs poured in, up to three full memtables were frozen and left unflushed. A node earned this time by the runs that it took, lost it after a lull of two seconds,
had it extended while it was rejoining, and lost it again after two minutes or if its disk was in trouble. Those were four thresholds and two states. They had also hidden
one bug that lost acknowledged writes (see the end of journal 39).

## Measured
The last commit that has it is the parent of "store, replica: flush a full memtable at once, even in a storm".

**Side by side on one busy machine,** at `ca017b5`: six nodes on two cores for each build, a quarter of `freight`, a budget of 192 MiB so that memtables fill as they do at full size,
and the same seed for each pair.

| Seed | Converged, s: with | without | Peak memory, MiB: with | without |
|---|---|---|---|---|
| 11 | 22.3 | 22.1 | 342 | 305 |
| 12 | 18.3 | 18.9 | 320 | 309 |
| 13 | 22.5 | 21.7 | 336 | 315 |

**At full size on 30 one-core VMs,** at `26735c0`, with injected delay and loss. One run each with the same seed, but on different VMs, whose speeds vary.

| | With | Without |
|---|---|---|
| converged, s | 48.0 | 52.6 |
| peak memory, MiB | 996 | 820 |
| write to visible, p99, s | 11.7 | 3.0 |

The VMs' times favour keeping it, by a tenth, in one pair. The paired runs show nothing, and memory and lag are both worse with it. It had to win to stay, and did not.

## Not built: runs that stay packed in the overlay
The plan was to keep each run in the overlay as it came, and read it there. Half of that is done elsewhere: the log holds a run packed, and the relay passes on the packed bytes
without scanning the overlay for them. The other half we left, for these reasons:

- A packed run can only be read from the start of a block of 32,768 rows. Reading one key would need a format with small blocks, and so larger runs, in a storm that is bound by its uplinks.
- A run must be unpacked once in any case, so that a malformed one cannot stop a restart.
- What would be saved is the memtable and the flush. For `freight`'s backlog of 2.7 million rows, showing it took 1.4 s with the unpacking, and flushing and merging it 0.9 s (one run, one core).
- Every page of a scan would merge 200 more tables.

The memory that it was meant to save, 258 MiB of unflushed rows, went with the deferred flushes.
