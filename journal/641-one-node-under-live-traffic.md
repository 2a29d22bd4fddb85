# One node under the live traffic of 600 writers

**Status:** the benchmark is in use. Its targets are **not met**. [Journal 702](702-what-a-remote-change-costs.md) has later figures, and mends its neighbours.

**Summary:** a whole node now carries `scatter` at minute 5 on 53 to 66% of a core, where it had a full core and fell behind. At minute 60, a node that has just started answers every request, where nearly all failed.
But its core is still full, and it passes changes on 14 to 31 s late. The target is 40% at any minute.

## The benchmark

`tideline-lab bench busy` ([its page](../docs/bench.md#one-node-under-live-traffic)) plays every change of an epoch, from writers that a test holds to the real editor.
Its eight neighbours have a real mesh and relay, and no store: eight real ones would need eight more cores. So they cannot make a run for a node that falls behind.

## Figures

Three runs each, in turn, on a 32-core AMD EPYC virtual machine that ran these 13 measurements side by side. Each had `--seed 6401 --warm 20 --seconds 40`, and both programs had the same folders.
The kept runs came from `--returned 200`.

| A whole node | `336fe3c2`: core, % | Late, s | Failed, of 4,000 | Now: core, % | Late, s | Failed | Peak, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `scatter`, minute 5 | 100 | 3–12 | 0–12 | **53–66** | 0.4 | 0 | 745 |
| … minute 15, with the kept runs of 200 | 100 | 49–50 | 1,279–1,621 | **91–100** | 0.3 | 0 | 1,055 |
| … minute 60 | 100 | 49–50 | 3,606–3,690 | **100** | **14–31** | 0 | 1,444 |
| … minute 60, 1,000 writers (2,400 requests) | 100 | 48–51 | 2,022–2,225 | **100** | **16–31** | 0 | 2,110 |
| … minute 5, 60,000 a second (8,000 requests) | 100 | 55 | 6,576–7,443 | **100** | **29–38** | 0–3 | 1,131 |
| `freight`, minute 15 | 41 | 0.4 | 0 | 35–39 | 0.3 | 0 | 638 |
| `hotfield`, minute 5 | 52–53 | 0.3 | 0 | 41–45 | 0.3 | 0 | 718 |
| `counter`, minute 15 | 41–43 | 0.2 | 0 | 37–41 | 0.3 | 0 | 650 |

In those last three, the slowest 1% of writes took 78 to 110 ms, against 36 to 94 before. We do not know why. The program measured has many other changes since `336fe3c2`.

| A store by itself, `scatter` at minute 60 | `336fe3c2` | Now | Target |
|---|--:|--:|--:|
| All its work but syncs and the collector, % of a core | 239–249 | 40–45 | |
| The busiest document's read, ms | 13.4–13.6 | 2.0–2.4 | 0.5 |
| … its write | 23.9–24.4 | 1.5–1.8 | 0.5 |
| A remote change, µs | 6.7–7.0 | **8.9–9.8** | 3 |
| A page of a scan, ms | 6.4–6.8 | **7.5–9.0** | |
| The hour's fold, to the same hash, s | 36–39 | 34–37 | 10 |
| The search for contested keys after it, s | 24–25 | 11–15 | |

A remote change and a scan measured **worse**. At minute 15 a change took 6.7 to 6.8 µs before, and 7.3 to 7.8 now. The old program's slow runs outlasted the other measurements and had the machine to themselves, which may be all or part of that:
its two quicker variants took 7.1 to 7.8. On a shared machine, allocating less took a change from 7.0 to 5.8 µs, in one run each. So we claim no gain there.

## What stands in the way

- **Minute 60 is not explained.** The store takes 40 to 45%, and the node all of its core. We have no profile of that run. Suspects: the empty cache, since one busy document takes up to 0.2 s to load;
  the collector, once those loads pass the memory budget; and runs, which a late node is asked for, and which these neighbours cannot give it. Profile it first, and then try `--warm 300`. A real depot would also have compacted early, at 500 MB of overlay.
- **Remote changes take 30% of a core** in a node. Of that the stream's coder has 14 points, applying 8, flushing 3, and the relay's reports and tail 4. The coder's profile is flat, so 3 µs needs a cheaper format, or passing on bytes without coding them again.
- **Kept runs** double the cost of a request for a document that is not cached.
- **The busiest read** lists 1,000 conflicts, and their JSON is about half of it. Catching up with 300 changes takes 0.6 ms more. So 0.5 ms needs both a bound on conflicts and a cheaper catch-up.
- **The fold's profile is flat** too: 35% reads the overlay, 22% merges, and most of the rest rewrites the snapshot. Leaving out the check of each entry against the cut would gain 7%. Tuning will not reach 10 s, and rebuilding from a difference would.

## The small changes

Checking and encoding a row no longer allocate its causal context, and a memtable's joins share theirs. `Contested` no longer reads the snapshot for a key that has changes.

## What CI counts

Statements, at a fiftieth of the rate. The limits are half as much again as the greater of each pair.

| Minute 5; minute 60 | Now | With no tables, and all names kept |
|---|--:|--:|
| A remote change | 7,000; 7,300 | 7,000; 7,300 |
| A read of the busiest document | 657,000; 585,000 | 1,063,000; 2,316,000 |
| A write to it | 445,000; 533,000 | 1,298,000; 4,016,000 |
| Another request | 135,000; 381,000 | 220,000; 788,000 |

## The profile of minute 60

This answers the first point of "What stands in the way". **The core is full because the node searches its whole overlay for deadlines, of which `scatter` has none.**
That takes about 30 s of processor time, spread over the first 80 to 90 s, so all of the figures above for minute 60 were taken during it. Afterwards the node takes **62%**, which still misses the target.

### Method

`bench busy --seed 6401 --minute 60 --warm 90 --seconds 30 --measure node --profile F`, at `3e5dff3e`, on a 32-core AMD EPYC virtual machine. Earlier profiles, and the heap's, came from the node's `/debug/pprof/`.
Each sample is counted once, by its stack. Four nodes ran side by side. Three runs alternated with three of a trial, and the host took processor time from the last three of the six. The table has the two quiet runs of `3e5dff3e`.

| % of a core, in seconds | 0–20 | 20–59 | 59–81 | 90–119 |
|---|--:|--:|--:|--:|
| **A background scan of the overlay** | **28–29** | **37–40** | **31–36** | **0** |
| Remote changes: decode, apply, pass on, flush and merge | 21 | 30–31 | 31–33 | 27–30 |
| Loading documents that are not cached | 22 | 7–9 | 7–9 | 8–12 |
| The rest of the requests | 8–9 | 6–9 | 6–9 | 7–10 |
| The collector | 11–13 | 7–8 | 8 | 6 |
| Making runs | 0 | 0 | 0 | 0 |
| All samples | 92–94 | 95 | 89–96 | 57–58 |

In the one run that we broke down, three quarters of that scan's samples were under `View.Expiries`. We did not find the caller of the others.

The heap had 1,026 MB at second 55, and 515 at second 112, in one run of the trial. Copied and unpacked blocks (`strings.Clone` and `s2.Decode`) were 388 MB of the first, and about 10 of the second. So the peak of 1.3 GB goes with the scan too.
Memtables had 139 and then 66 MB, and the snapshot's index 41.

### Why it searches

This part is from reading the code. A table is known to lack deadlines only if it was written since the start, so `Expiring` decodes all the others, with their millions of names.
The benchmark's folder has no record of the clock, since no node has served from it. So the node doubts its earlier writers' deadlines, and looks for them. **That trigger is the benchmark's own.**
A real depot pays the same after a restart if it has a watcher, or has cause to doubt its clock. And one deadline in a table makes any search read all of that table.

### What else was tried

The core in seconds 90 to 120, by the kernel's count. The runs are in order, and those in brackets were disturbed.

| | Core, % | Peak in quiet runs, MiB |
|---|--:|--:|
| `3e5dff3e` | 62, 62, (100) | 1,336–1,344 |
| A cache of 768 MiB | 55, 54, (100) | 1,503–1,532 |
| `--memory 1536MiB` | 56, 53, (93) | 1,503–1,532 |
| `--memory 8GiB` | 54, 56, (92) | 2,445–2,577 |
| The trial: always cache a document of 4,096 entries | 55, (74), (99) | 1,327 |

The trial has one quiet run, so we claim no gain. With the host at its busiest, the scan outlasted the run, and `3e5dff3e` was 70 s late and failed 11 requests. In quiet runs it ended 0.3 and 1.1 s late.

Another trial has a bit in each table's index say that it has no deadlines. A unit test shows that a reopened overlay then passes over such tables. **It has not been timed**: its folders took too long to prepare.
It is not in use, since it changes a table's first byte, which earlier programs would refuse.

### Wrong guesses

- **The empty cache** costs 22 points for 20 s, and about 9 after that. With six times the cache, the core was as full.
- **The collector.** With 8 GiB it took 2 points, and the core was as full.
- **Runs** took nothing in quiet runs, and up to 5 points once a node was late.

### Compaction on 600 machines has another cause

No search for deadlines shows in five profiles of 15 s from a run of `scatter` at `ca3ce959`. One node, at 95% of its core during the compaction, gave 22 points to the fold and **21 to a merge of the overlay beside it**.
Remote changes took 21, and requests 24. Another node was at 50%, and was not folding. Two later profiles, at 74%, had 7 and 17 points of merging, and one had 15 of making runs.
One voter's log has 114 s for its fold, and then **207 s until the commit**, which 355 accepted. Some of those machines were short of processor time, and we did not find what the commit waited for.

### What to build next

1. Keep on disk which tables have deadlines, and better still which blocks. Give the benchmark's folder a record of the clock, and measure a start both with and without it.
2. Hold back merges while a fold runs, and find what the commit waits for.
3. For 40%, remote changes must get cheaper: they are half of what is left. More memory gains only 6 to 10 points.
