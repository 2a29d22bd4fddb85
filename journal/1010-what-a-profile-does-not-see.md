# What a profile does not see, and what is left of a stayer's core

2027-01-10

**Status:** four changes are in use. The targets for a node under live traffic are **not met** late in an epoch, nor are those for the busiest document and the hour's fold.

**Summary:** on one core, Go's monitor thread took about four points that no Go profile shows. Slacker timers give those back. A stayer now gathers its dropped values' suspects before its fetch, and the collector gets more room while a node folds.
Live traffic had not become dearer on one node, so why it did [on 600](910-the-return-on-600-and-1000-nodes.md) is still not known.

## The problem

On 600 nodes a node that stayed gave 64% of its core to live `scatter`, where it had given 55%. On 1,000, `freight` took 50%, where it had taken 36% on 600. A fetch or a fold gets only what is left.

The timeline of that run had a clue. With the load stopped, a node of the 1,000 still took 14% of its core. One node here, with 600 writers making one change a second each, took 12.3% by the kernel's count. **Its profile had 4.9%.**

`perf` and each thread's `schedstat` showed the rest. The node was switched in 2,100 times a second, and 4,300 times at the full rate. On these virtual machines a switch costs about 20 µs.
A third to a half of them were Go's monitor, which looks in every 70 µs while anything runs. It had 3.0 to 3.8 points, and Go's profiler does not sample it.

## How it was measured

All figures are from `tideline-lab bench busy`, in percent of one core, on 32-core AMD EPYC virtual machines.

- **Quiet:** a machine that ran nothing but 12 to 16 of these side by side. They had 600,000 or 900,000 documents, were at minute 1 to 3, and were measured for 15 s. That is kinder than full size.
- **Full size:** 3 million documents, at minute 60, on a machine at a load of 65 to 210, with `--seed 1010 --warm 40 --seconds 30`.

## Live traffic had not become dearer

Quiet, with `--seed 1011`. Each cell has the median and the range. The old program was run three times in turn with the new, with four nodes for each row, or two for each new column.

| | `67331475`, about the build of [journal 790](790-shared-keys-and-claims-on-600-nodes.md) | `dea742ed`, with the usual timers | `dea742ed` |
|---|---|---|---|
| `scatter` | 37.9 (31.9–42.9) | 34.3 (32.0–39.0) | **30.3** (27.7–33.3) |
| `freight` | 22.6 (20.7–23.9) | 20.5 (18.7–21.1) | **17.7** (15.9–18.7) |
| `freight`, 1,000 writers | 20.8 (18.9–22.5) | 19.8 (17.1–21.5) | **16.3** (15.3–16.5) |

So the rise was the machines', or lay in what this benchmark lacks: a roster of hundreds, lists of superseded values, kept runs, watchers and the polls of beacons.
In the real profiles, work at every tick that grows with the swarm had about 5 points under `scatter`, and about 8 in the return of 1,000. We have no such profiles of the older build to compare with.

## What changed

**Timers have a slack of 1 ms, on a single core.** The monitor runs no code of ours, and only root may set another thread's slack. But threads inherit it, so `tideline serve` sets it and starts itself again, in the same process. A slack that the operator has set is left alone.

| `scatter`, quiet | Six runs | Median | |
|---|---|--:|---|
| The usual 50 µs | 46.2, 40.1, 35.5, 40.4, 35.7, 35.0 | 37.9 | |
| 2 ms, for the monitor alone | 42.0, 35.0, 34.1, 32.9, 30.1, 32.3 | 33.5 | needs root |
| **1 ms, for all threads** | 43.7, 35.3, 32.3, 32.9, 31.5, 31.9 | **32.6** | chosen |
| 2 ms | 42.7, 33.3, 31.4, 31.4, 30.8, 31.6 | 31.5 | |
| 4 ms | 41.8, 33.9, 31.5, 31.1, 30.7, 30.6 | 31.3 | |

Clients' waits did not differ by more than the runs did. We left the last point or so, since Go's own timers already go by milliseconds, and we did not time the pacing of a link with coarser ones.
**A full core gains less.** Beside a job that took all that was left, the job did from 3% less to 29% more, and 5% more at the median. That is about three points, and those runs were noisy.

**A stayer gathers its suspects at the draft.** That search of its overlay and the parent took 5.8 s of processor, in the midst of a fetch that needed 7 more. It needs only the plan, and not the candidate.
On 600 nodes the cores were 67 to 83% busy from 35 to 50 s after the heal, between most nodes' shards and the spread. So a node now starts once its own shards are folded. The result is used only for the same parent, cut and backlogs, and is checked against the fold's tally as before.

This moves work, and saves none, so a node with no lull gains nothing. On nine real nodes, four of the six stayers had their suspects early, and all nine found just what the fold had dropped. **The gain in seconds is not measured.** The log says `expected=true`.

**The collector gets more room once the heap outgrows the budget:** up to half the budget, where it had a quarter of the heap. Nothing changes under 512 MiB, or over 1.5 GiB. These are one run each at full size, with `--compact`:

| | Collections in 30 s | Marking and sweeping, points | Peak, MiB |
|---|--:|--:|--:|
| Before | 15 | 4.5 | 931 |
| Now | 6 | 2.7 | **1,098** |

**Less at every tick, and for every row.** A node no longer encodes its own listing, sums its shelf or copies its clock fifty times a second, nor describes every member for the lists. The watchers and the memtable skim ordinary rows.
Those had about 2 points in the real profiles. They were not timed by themselves, and this benchmark has neither a roster nor watchers.

## What did not help

| Quiet, six runs or more of each | Median, and that without it | |
|---|---|---|
| The monitor under `SCHED_BATCH` | 37.3; 40.7 | It needs no root, but polls on while the core is idle, and threads that it starts inherit that |
| One of Go's processors, or two, in place of eight | 38.3, 39.8; 40.7 | With two, a job did 30% less |
| Turns of 700 µs in place of 100 | 33.7; 32.6 | |
| Huge pages for the heap | 32.7; 32.6 | About a point less in five of the six rounds. It needs a goroutine that finds the heap |
| Compiling with the real profiles | 32.9; 32.6 | A fold took 3.4 s either way |

## Why journal 790's fetch and compaction were slow

That run's logs were not kept, so this goes by its tables. **It was not a matter of shares.** The cores were 86 to 90% busy, and the fetch had all that live traffic left, which was 40%. Its 12 s of rebuilding and looking ahead then take 30 s, and the uplinks were full as well.
The fold after the return had 29% of a core for 62 s, or 18 s of processor. A higher priority could have taken time only from live changes and clients. And 258 nodes could not fold that cut at all, which [journal 850](850-pins-that-emptied-the-tail.md) deals with.

## Where the targets stand

Full size, on the busy machine, in single runs. The last four rows were measured only at `9b7a0f44`; since then only the skimming of rows bears on them.

| One core, at minute 60 | `9b7a0f44` | `bcb759e6` | Target |
|---|--:|--:|--:|
| A whole node under `scatter`, 600 writers | 64.4 | **54.5, 60.3** | 40 |
| … 1,000 writers | not run | not run | 40 |
| … under `freight`, 600 writers | 32.5 | **30.1** | 20 |
| The busiest document's read; its write before the sync, ms: 600 writers | **1.1; 1.1** | | 0.5 |
| … 1,000 writers | **1.9; 1.7** | | 0.5 |
| A remote change, µs: `scatter` with 600; with 1,000; `freight` | **8.9; 7.1; 3.2** | | 3 |
| An hour's fold, s of processor: `scatter`; `freight` | **25.9;** 4.3 | | 10 |

The 8.9 µs include 3.5 of flushing and merging. No request failed, and changes were passed on at most 0.2 s late.
**The highest rate was not measured again.** [Journal 702](702-what-a-remote-change-costs.md#the-highest-rate) had 60,000 a second for `scatter` and 150,000 for `freight`, early in an epoch, with clients' waits over their bound.

## What stands in the way

| Points, in one profile of `scatter` at minute 60, which saw 51 of 54.5 | |
|---|--:|
| Decoding and encoding live changes | 12 |
| Clients' 100 requests a second | 12 |
| … of that, loading documents that are not cached; syncs | 4; 2 |
| Flushing and merging the overlay | 9 |
| The memtable | 5 |
| The log and the relay's tail, each of which compresses every row | 5 |

- **No function has 5% of the samples,** but for system calls. We suppose that most wait for memory, since the compiler's help gave nothing. For 40, a step must go: [passing on bytes as they came](702-what-a-remote-change-costs.md#what-stands-in-the-way) would save up to 6 points, and merges take 5.
- **The fold and the rebuild were not changed.** Their profiles are as flat as [journal 720](720-folding-from-encoded-entries.md) and [journal 832](832-what-a-fetch-costs-a-core.md) found them.
- **The look-ahead still reads a whole overlay to find a few thousand values.** It would go altogether if a depot took its values from the fold's spool.
- **In the return of 1,000,** `favourLaggards` took 1.8 points and the survey of gaps 1.5, both by visiting every writer on every link five times a second. After it, reading the lists' catalog again took 3 to 6.

**A trap.** The fold's short cut declines any document with a write more than a minute past the epoch's time, even one that the plan's doubt covers. `bench busy --compact` meets that on a folder prepared over a minute before, we suppose because its lone node does not believe that so much time has passed.
Over half of the fold's time then went the long way, as it did in the collector's two runs above. A swarm would meet it only while its time is held back. The shards' folds on 600 nodes did not, so we left it.
