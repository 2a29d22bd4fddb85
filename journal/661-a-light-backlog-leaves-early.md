# A light backlog leaves during the fetch

**Status:** in use. It has not been timed behind hubs.

**Summary:** a returning depot now hands in a backlog that is light for the swarm's size two seconds after it meets a neighbour that is ahead. In the simulator that took a return from 20.3 s to 18.7,
and with slow, thin and killed depots it took the median node from 25.7 s to 18.5. On 48 real nodes, whose links are the limit throughout, it gained nothing. On 600 the median did not move, but it no longer waits for the slowest fetch.

## The problem

[On 600 nodes](650-where-the-time-goes.md) the uplinks were 22 to 66% used from 4 to 8 s, while returning depots rebuilt their epoch. Their backlogs left only after the swap and the sift.
Every node needs the slowest one's, which left at 14 s, and at 34 s in a run with kills.

## What changed

- **A light backlog is due at once,** if the fetch will outlast it. Light is at most 2 s of the uplink, and 60 s if half of the swarm brought as much. Among 600, `freight`'s would take 16 s and `scatter`'s 600.
  A depot that weighs its backlog for a homecoming hands in nothing meanwhile, and that weight spares a heavy one a second reading. The two bounds are reasoned, and were not tuned.
- **Its taker offers it on as a run,** from the rows that it has just unpacked. Otherwise its neighbours would hear of it at the next report and ask, and it would scan its store, which takes 0.6 s at full size.
- **Its depot neither sifts it nor packs it again** after the swap. That is two scans fewer.

The simulator charges nothing for a scan, so we could not time the last two by themselves. A test counts the scans.

## In the simulator

These are 51 whole replicas of the real size on a tenth of the links, with 7 s charged for the rebuild. The floor is 9.9 s. Each is one run, with a clean audit, from before the links had one scheduler.

    TIDELINE_SCALE='-depots 51 -shrink 1 -link-shrink 10 -moment 0.5' go test ./lab/sim -run AThird -v    # and: -slow 1 -thin 1 -killed 5 -seed 2

| Seconds after the heal: median, last | Before | After | With one slow, one thin and five killed: before | After |
|---|---|---|---|---|
| A backlog has reached a depot that stayed | 16.1, 17.6 | 3.2, 3.6 | 14.8, 25.4 | 3.3, 8.7 |
| A returner has swapped | 9.6, 10.8 | 9.8, 10.8 | 9.8, 23.4 | 10.0, 23.4 |
| A stayer has everything | 19.2, **20.3** | 17.5, 17.8 | 25.7, 25.8 | 18.5, 19.4 |
| A returner has everything | 19.2, 19.7 | 17.6, **18.7** | 25.6, **31.4** | 18.9, **32.5** |
| Uplinks in use from 6 to 9 s | 5 to 9% | 56 to 59% | 20 to 30% | 63 to 65% |

With the one scheduler, the run without faults took 18.3 s. **With faults the last node is a second later.** We take it to be the thin one, whose own downlink needs 28 s for what it must receive.

## On real nodes

These are 48 depots on a quiet 32-core machine, which they saturate. The two builds took turns, and every audit was clean.

    tideline-lab bench rejoin --seed 66101 --scale 0.08 --depots 48 --condense --age 1 --margin 4s --moment 0.5 --share-packs

| | Before | After |
|---|---|---|
| The last node, s | 19.1, 19.2, 18.8 | **21.0,** 19.3, 18.6 |
| The median node, s | 18.0, 17.9, 17.9 | 18.6, 17.7, 17.7 |
| The median swap, s | 6.1, 5.8, 6.0 | 6.8, 7.0, 6.7 |
| Runs that a stayer sent, kB | 1,149, 1,162, 1,168 | 1,083, 1,094, 1,087 |
| Changes that follow a run, kB | 50, 52, 56 | 100, 81, 74 |
| Write to visible among stayers, p99 s | 1.7, 1.7, 2.3 | **2.9, 2.4, 3.2** |

A twelfth of the data takes a twelfth as long to rebuild, so here no link idles, and there is nothing to win. Runs compete with differences, and live changes wait about a second longer.

**The unsifted values cost less than we feared.** A sift took 14 to 19% of a backlog's rows, and we had reckoned on a quarter more bytes without it. In the simulator runs grew by 6%.
On real nodes they shrank by as much, which we have not explained. Those values are now withdrawn after the return, as a stayer's are. We did not measure that cost by itself.

## On 600 nodes

This is one run of `freight`, at `ca3ce959`, which has many other changes too. Its machines were others, and slower: the hypervisor took 8% of the cores, and 40% of one machine's. The audit was clean.

| Seconds after the heal: half, 90%, last | `507aa630` | `ca3ce959` |
|---|---|---|
| A returner has swapped, and at `507aa630` sifted | 7.6, 8.7, 14.1 | 8.8, 12.8, 55.8 |
| A node has everything | 20.6, 21.0, 28.0 | 21.0, 25.0, **148.0** |

All 200 backlogs set out within 5 s of the start of their depot's fetch, and half within 2.3 s. Had they waited for the swap, no node could have finished before 56 s. The last five were all on the one slow machine.
**But the median gained nothing.** Cores were 80 to 84% busy, where they had been 70 to 72, and uplinks were less used than before. So there the processor is now the limit, which the simulator leaves out.

A stayer sent 17 MB about lists in those 148 s. Part of that is probably the unsifted values, which are copied to every depot before they are withdrawn. That begins a minute after the return, and may have held the slow machine's nodes back. We have not told it from the stayers' own.

| Seconds of its core, in the first 20 | One returner | One stayer |
|---|--:|--:|
| all | 16.4 | 15.1 |
| rebuilding the epoch; making differences | 3.7 | 1.1 |
| the loop, mostly for live changes | 3.8 | 4.5 |
| clients, and the benchmark's polls | 2.5 | 2.0 |
| searching for puts that raced a delete | 1.8 | |
| taking in runs | 1.5 | 1.2 |
| scanning for runs, and packing them | under 0.7 | 2.5 |
| merging the overlay's tables | | 0.9 |

The search and the merge could wait until the return is over.

## What failed, and what was not built

- **Skipping the sift if most changes had been sent** was wrong. Changes count as sent when they go into a link that has just died. It now goes by what a taker has said that it holds.
- **Telling from the neighbours' early offers that the backlog had spread** failed in a test with a thin downlink, where the node packed it again all the same. The taker's word does for that too.
- **Packing while still cut off** was not built. It would gain under a second, at a time when differences fill the uplinks. A pack that is 30 s old leaves 1,500 changes to be streamed to every node, and to pack every few seconds costs a scan each time, for hours.
- **Leaving in the first second** was not built, for the same reason. The two seconds also let a short fetch end, and its sift save large beaten values.
- A redrawn history found [an older fault](bugs/depot-that-swaps-late-is-fresh-before-it-has-caught-up.md).

## What stands in the way

On 600 nodes it is the cores, as the last table shows. In the simulator, returners' own uplinks still idle while they rebuild: they are 51% used over the whole return, and the stayers' 80%. They could download runs and pass them on before they swap, since a run is relayed unread. By the simulator's bytes that is worth up to 3 s.
After that only fewer bytes will help. A returner's processor time was not halved: on the real nodes it was 4.9 to 5.9 s before, and 4.9 to 6.0 after.
