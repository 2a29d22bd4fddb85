# One node under the live traffic of 600 writers

**Status:** the benchmark is in use. Its targets are **not met**.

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
