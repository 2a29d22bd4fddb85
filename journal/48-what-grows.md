# What grows

**Status:** a record of the first design. Its estimate for `scatter` was one of the reasons for the second merge (entries [65](65-the-merge.md) and [66](66-beaten-values-go-home.md)). The list of writers still grows.

**Summary:** two figures rose from one benchmark round to the next, and might have been leaks: the size of a returning depot's difference, and a node's memory. Both level off.
One thing does grow for ever, at about 12 bytes for each restart of a node: an epoch names every writer that there has ever been. We also estimated that `scatter` at full size would take 290 s, and that no encoding could mend that.

**Background.** A *tally* was one writer's running total for a counter, and a *pool* the sum of old tallies. A *visitor* is a depot that edits another depot's document. *Hot parts* hold a snapshot's short values.
An epoch's *cut* says how many of each writer's changes it holds. The relay's *tail* is the recent changes that a node keeps in memory.

2027-01-04

## The problem
Two figures [rose from round to round](54-first-results-on-vms.md), and either might have been a leak. A returning depot's difference was 23, 26, 28 and 31 MB, and a node's peak memory 277, 299 and 438 MB.
**Both level off. One thing does not: the cut names every writer that there has ever been.**

## The difference
We folded 48 hours of `freight` at 60 depots, and weighed the difference for the last three, column by column. Six real nodes played 14 rounds of the main job beside it, as net effect.

| After hour | 3 | 9 | 12 | 18 | 24 | 36 | 48 |
|---|---|---|---|---|---|---|---|
| difference, kB | 3,153 | 3,176 | 3,477 | 3,551 | 3,857 | 3,873 | 3,884 |
| … tallies' counts and sums | 240 | 241 | 366 | 383 | 555 | 574 | 582 |
| hot parts, MB | 46 | 64 | 67 | 72 | 73 | 73 | 75 |
| **difference as now built, kB** | 3,004 | 3,027 | 3,218 | 3,277 | 3,454 | 3,458 | 3,466 |

| After round | 1 | 2 | 3 | 4 | 5 | 8 | 14 |
|---|---|---|---|---|---|---|---|
| real nodes' difference, kB | 214 | 237 | 237 | 252 | 272 | 286 | 296 |

**The steps come every ten hours, when the workload returns to its first documents.** On the second visit their counters have old tallies, which a difference must list, and on the third they have pools, which it must send. The net change counts neither.
The real nodes also take a step in their second round, with a fifth more documents changed. We put that down to the live load, which leaves later epochs straddling the workload's hours.
They were still gaining under 1% a round at the end. Some of that is the sums' digits, and we did not account for it all.

So a young swarm flatters us by a fifth to a third, and its hot parts by more: a rebuild took about 1.5 times as long for each document after 21 hours. `BenchmarkEpochs -aged 21` measures the steady state.

| Option, in kB | Young | Aged | `scatter` | |
|---|---|---|---|---|
| before | 3,226 | 2,206 | 6,176 | a tenth of 600 depots' keys; 30 depots; a fortieth of 600 |
| **a tally as its count and the sum less that; pools in columns of their own** | 3,083 | 2,006 | 5,970 | `8234c3e`. The same processor time |
| … and guess a visitor's change number from their mean | 3,074 | 2,002 | 5,900 | left: little gain, and it supposes that writers keep one pace |

Played as net effect, a tally is one increment of a large amount, and the real nodes' differences shrank by only 1 to 4%. A pool's time is mostly that of a tally which the receiver has, but the source no longer knows which.

## Memory
- **One real node among 1,000 stand-ins,** with 100,000 documents, went through eight epochs played change by change, a storm and four rejoins. Its peak was 514 MB after 20 s, and 611 at the end.
  The live heap stayed between 137 and 269 MB: the relay's tail 107 to 124, the memtable up to 85, and up to 34 that we take for links' dictionaries. The collector lets that double.
  So we read 277, 299 and 438 as the tail filling. We have no heap profile from those runs.
- **Twelve real nodes went through 82 rounds,** with nine restarted in each: over 300 epochs and 700 writers. We shrank the tail, the caches and the receipts' life, so that they filled at once.
  The heap never passed 14 MB, and goroutines, open files and files on disk were level. From round 18 to 77, what grew in the profiles of three nodes was under 0.6 MB, mostly by the writer.

## Writers
Every start draws a writer, and no cut forgets one. Six hundred depots that restart weekly add 30,000 a year. We put made-up writers into the first cut:

| Writers | 600 | 30,000 | 200,000 |
|---|---|---|---|
| difference at a tenth, kB | 3,083 | 3,153 | 3,187 |
| rebuild at a tenth, s: before and after `3e8203d` | 0.33, 0.33 | 0.36, 0.34 | 0.59, 0.49 |
| serve it, s | 0.24, 0.25 | 0.31, 0.28 | 0.42, 0.29 |

Each range cleared every writer's state, and now clears only those that it met. Four real nodes with 200,000 still compacted and rejoined. Their peak was about 155 MB against 40, and each manifest has about 2.4 MB of cut.
**That is years of use, or one node that crashes every second for two days, and nothing takes it back.** A cut cannot just drop a writer: its changes would look new to any depot that returned with them.

## `scatter` at full size
Three hours, with 200 of 600 depots each alone. The snapshot's figures are from a fortieth of the keys with all 600 writing (`-every 40`), times 40; with 400 writing the difference would be about two thirds.
The backlog's are one depot's run times 200, at `BenchmarkBacklog`'s cost for a row of much shorter runs. Times are a fast core's.

| | Bytes | Processor |
|---|---|---|
| net change: of all, and of those away | 73 and 52 MB. **The floor on `leo` is 32 s,** and the bound 63 | |
| an hour's fold | 1.3 GB of hot parts | 39 s |
| the difference: 45 million entries, nearly all tallies | 236 MB | 13 s to serve, 13 to rebuild |
| the backlog: 52 million rows, to every depot | 244 MB | 33 s until it shows (45 before [49](49-a-number-as-one-symbol.md)), and 17 to flush |

**We estimate 290 s for the links alone,** by [the formula](54-first-results-on-vms.md#sizing). No encoding closes that. The floor counts one value for each field, but each depot that was alone has its own, and the contract keeps
them all as conflicts, with their writers and times. One depot's run is already the size of its own net change; 200 of those take 130 s on full uplinks.
We tried the storm on one real node too, and stopped when the stand-in had taken 42 GB without finishing the first epoch.
