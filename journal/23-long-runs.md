# A backlog of any size

**Status:** in use. The limits that mention the gate ended with it ([entry 65](65-the-merge.md)), and [entry 75](75-one-scheduler.md) changed how runs travel.

**Summary:** a depot that imported 1.5 GiB while cut off could never deliver it, because its whole backlog was built and sent as one run, in memory. A backlog is now a series of runs of about 32 MiB, each ending where a layer of the overlay ends.
The import then arrived in 37 s, and the sender's peak memory fell from 4,144 MiB to 657.

2027-01-04. Figures are from a shared, busy machine (load 25 to 40 on 32 cores), one run each unless a range is given.

## The problem
A run was one writer's whole net effect, built, sent and applied in one piece. We had sized it for many changes to little data.
`scripts/backlog` tries the opposite, with three real processes on loopback, each with `GOMAXPROCS=1`. One is cut off, imports 1.5 GiB of
random 4 KiB documents under random keys, is backed up, misses two compactions and returns. A client then writes to each node 40 times a second.

| | Before | Pieces (two runs) | Pieces, and no early compaction |
|---|---|---|---|
| backup | **failed** | 4.1 to 4.5 s | 4.8 s |
| the import reaches both others | **not in 150 s** | 44 to 46 s | 37 s |
| equal digests afterwards | | yes | yes |
| peak memory of the importer | **4,144 MiB** | 953 to 990 MiB | 657 MiB |
| peak memory of a receiver | | 867 to 1,210 MiB | 513 MiB |
| sent by the importer | | 4,502 to 4,674 MiB | 2,338 MiB |
| longest write on the importer, after its return | 1.4 s | 50 ms | 42 ms |
| longest write on a receiver | | 281 ms | 197 ms |
| the import itself | 116 s | 134 to 136 s | 143 s |

Before, the receivers closed the link at the first chunk of a run over 1 GiB, and were offered it again twice a second. The backup
alone took the importer to 3,655 MiB. The last two columns include the compaction that puts the import in a snapshot.

## Where a run may end
- **At any sequence number.** No: a table has forgotten what was overwritten, so the receiver's clock would claim changes that it lacks,
  and a fold at that clock would differ from everyone else's.
- **Nowhere; stream it through the disk.** That needs a second way to log, hold back and apply, and a broken link loses the whole transfer.
- **At the end of a layer.** Chosen; the other two were not built. A layer knows its extent, so such a run is exact, and no message changes.

So layers must stay small in any one writer. A memtable is frozen at 16 MiB of one writer's rows, a merge never puts more than about
32 MiB of one writer in a table, and `Runs` stops before the layer that would pass the same mark. The next call skips the earlier layers.

## How much would a join hold?
Adding sizes up would stop a depot that rewrites the same fields from ever merging, and it would send its history. Trying the merge
costs a scan for each refusal. Instead each table keeps one sample for each 128 KiB, drawn by the hash of the slot. A rewritten slot is
drawn in both tables or neither, so it counts once. The standard error at 32 MiB is 6% by calculation. See [the format](../docs/formats/overlay.md).

## Reading from a hundred tables
`BenchmarkGetAfterImport` leaves 98 tables. Key ranges cannot rule any out, as its keys are random. With two bytes of each key's hash in
the index, a read takes 107 µs; without, 504 µs. Memtables and indexes come to 47 MiB.

With samples and prints, `BenchmarkIngest` went from 1.10-1.19 to 1.15-1.20 µs a change on `freight`, and from 1.57-1.78 to 1.95-2.04 µs on
`scatter`. Those are two short runs each, of unequal lengths.

## What else assumed one run
- A scan began at the earliest point that any neighbour might want. With pieces, one that is far behind would starve the rest. Now a fetch that is waiting comes before a guess.
- A source was given up as slow by the age of the fetch, however many runs it had brought.
- After any run, the tail took over with single changes. Now it does so only after the last.
- **A wrong guess: that pieces were enough.** The importer sent everything twice. Its overlay was large, so it proposed a compaction 66 ms after its
  return, at a cut that only it could fold; the others fetched the 1.2 GB candidate beside the runs. Now a large overlay hurries
  compaction only once a neighbour holds nearly all of it.

We undid the first three in turn, and the limit on merges, and the counting of a slot only once; a test failed each time.

## The simulator
Half of its depots now have pieces of 512 or 2,048 bytes. Of 3,000 histories, 2,999 passed. Seed 348 fails the account of promise 1, through no
fault of the store. A patch removed a value; a discard then dropped the quarantine entry, which no longer listed that value; and rot in both the overlay
and the ledger destroyed the patch. The account expects the value back, and the discard's mark covers it. The replicas agree with the model,
and a review found the account too strict: without the patch, the discard would have taken that value anyway. See [the list](13-bugs-found-by-simulation.md).

## Limits
- A writer that keeps rewriting more than 32 MiB of data, in a cycle, is no longer reduced to its net effect. It stores and sends some of its history.
- A run is at least one layer. A local import that outruns the disk can fill a whole memtable (80 MiB), and the gate can release 128 MiB at once.
- A piece may need another writer's later piece. The gate waits 30 s or 128 MiB for that, as for anything else, and then shows it.
- Indexes now grow with an import, by about 1% of its size, until a compaction.
- A compaction by the timer or by request, in mid-transfer, can still make nodes fetch the same data twice. So can a backlog of under 4,096 huge changes.
- Nothing here was measured on a slow link.
