# Live sync and the rejoin, told whole: one scheduler for bulk data

**Status:** in use since `ca017b5`. It replaces the two schedulers of entries [7](07-live-sync.md) and [11](11-the-fetch-storm.md), and the patches to them in entries [38](38-sharing-the-scanning.md), [42](42-pieces-in-a-pipeline.md) and [47](47-passing-a-run-on.md). The old ones are at `d43f095`.

**Summary:** nodes trade three things: live changes, the backlogs of depots that have been away, and the differences between snapshots. The last two had a scheduler each, and in both a large piece came from one source at a time.
Now one scheduler moves both, in small blocks from every neighbour at once, as BitTorrent does. A backlog of 10 MB reaches 40 simulated nodes in 9 s, where it took 40.
Small pieces move no faster than before, an epoch that few nodes hold spreads a fifth more slowly, and the code is larger.

This entry was written after the work, from the code, its commit messages and some new measurements. [The last section](#what-was-not-measured) says what is missing.

## The problem

With large documents that barely compress, a return took 2.8 times as long as the links needed. One cause was that a long backlog, or a large key range of a snapshot, was asked of a single neighbour. It then moved at the speed of one
15 Mbit/s uplink while the others stood idle. Each scheduler had gathered its own rules for when to give up on a slow source, and several of those could be switched off without failing any test.
A snapshot also needed a second connection, which a depot behind NAT cannot accept ([entry 81](81-fewer-round-trips.md)).

## Live sync

Live changes are the work of `internal/protocol/relay`. Neighbours report their *clocks* to one another: for each writer, the last change that they hold.
A node that is behind on a writer subscribes to that writer at one neighbour, its *source*, which then sends each change as it comes. The subscriptions form a tree for each writer, so a change reaches each node about once.

```
A's changes:   A ──▶ B ──▶ D          Each node has one source for each writer.
               └───▶ C ──▶ E          Other writers' trees use other links, so all nodes share the relaying.
```

- A node asks only a neighbour that is ahead of it. One that gets those changes through this node never is, which keeps cycles out.
- Among such neighbours it prefers the nearest and least busy. It leaves a source that falls a second and two round trips behind another neighbour.
- A source serves from its *tail*, the recent changes that it keeps compressed in memory. It holds a change for up to 200 ms, so that others can share its packet.
- A change is applied if it extends the node's clock, and ignored otherwise. So a lost link, a switch or a repeat can cost time and bytes, but cannot skip a change or count it twice.

A gap of over 4,096 changes is not streamed. One node packs a *run*, which is the net effect of the missing changes, and the scheduler spreads those same bytes. Streaming resumes where the run ends.

## The scheduler

`internal/protocol/transfer` knows nothing of documents. It moves *pieces*, which are strings of bytes that never change, in named *sets*.

| | A set is | A piece is | It is trusted once |
|---|---|---|---|
| `relay` | one packed run | a slice of its bytes | the whole run matches the hash in its name |
| `rejoin` | one snapshot | its manifest, or the difference for one key range | the range rebuilds to its hash in the manifest |

1. A node tells its neighbours which pieces it has, from the first one on. So a run is passed on while it is still arriving.
2. It asks each link for *blocks* of 4 to 16 KiB, the rarest piece first. It keeps only about two and a half round trips' worth of requests open on a link. Quick sources come back for more sooner, which balances the load with no word of who is busy.
3. A request that is overdue is moved to another link. A slow link is first asked to give it back, so that the block does not come twice.
4. Each piece carries its maker's checksum. Damage therefore stops at the first hop, and names its source, which is asked for nothing during a pause that grows from 1 s to 4 and then 16. (It doubled up to 30 s until simulated history 93296 spent 25 of its 60 s waiting for its only two sources, and was still catching up when the time ran out. Doubling up to 10 s was tried first, and fetched 6.5 MB of bad data in a minute, where a test allows 5.)
5. Blocks get only the uplink that live changes leave. A snapshot gets four times the share of a run, because a returning depot's backlog cannot leave it until it has the new epoch ([entry 32](32-who-gets-the-uplink.md)).

## A rejoin

1. A returning depot links to neighbours, whose first message names the newest epoch. It goes on serving its old view, marked stale.
2. It asks them for the manifest, and at once for ranges too, guessing that all have changed ([entry 46](46-a-long-path.md)). If fewer than six of its links hold the snapshot, it dials other holders as well.
3. Each range arrives as its [difference](05-difference-without-tombstones.md) from the depot's own epoch. The depot rebuilds it, checks its hash, and offers the same bytes to the other returning depots. It asks no more than 3 s ahead of its own rebuilding ([entry 40](40-a-core-with-nothing-to-spare.md)).
4. When every range is built, it swaps the new snapshot in beneath its overlay. Its own writes stay where they are.
5. It [withdraws its own values that have been beaten](66-beaten-values-go-home.md), and then trades runs with its neighbours.

## Measured

All of these are simulated seconds on `leo`, unless they say otherwise. Neither TCP nor the processor is simulated. "Now" is `52d3de2`.

**Backlogs of several shapes,** on 30 nodes, over three seeds (`TIDELINE_RELAY_NODES=30 go test ./internal/protocol/relay -v -run ScaleShapes`). The floor counts the whole uplink.
The earlier figures are those recorded in [entry 42](42-pieces-in-a-pipeline.md), so they are from before [entry 47](47-passing-a-run-on.md) had improved the old scheduler, and from another test. The comparison flatters the new one.

| Backlog | Floor | Entry 42 | Now |
|---|--:|---|---|
| one depot, one run of 10 MB | 5.3 | not run; 40 on 40 nodes, by the message of `ca017b5` | **8.7 to 9.1** |
| one depot, 20 runs of 0.5 MB | 5.3 | 18.2 to 19.0 | **10.8 to 13.1** |
| five depots, one run of 4 MB each | 10.7 | 24.4 to 25.1 | **13.3 to 13.5** |
| five depots, 10 runs of 0.4 MB each | 10.7 | 15.7 to 16.0 | 14.2 to 17.2 |
| ten depots, one run of 1 MB each | 5.3 | 8.7 to 9.0 | **7.1 to 7.3** |
| on `geo`: ten depots, 0.5 MB each | 13.3 | not run | 30.1 to 30.7 |

**The main job's backlog,** which is many small runs. A third of 120 nodes return, with one seed (`-run ScaleBacklog`). Both builds were run for this entry.

| | Floor | `d43f095` | Now |
|---|--:|--:|--:|
| each was cut off alone | 14.1 | 24.3 | 24.8 |
| they stayed in touch | 10.0 | 18.1 | 16.6 |
| control traffic meanwhile, kB/s to each node | | 12.6 and 14.1 | 7.3 and 8.0 |

**Fetching a snapshot,** until the slowest has it, one run each (`TIDELINE_STORMS=1 go test ./internal/protocol/rejoin -v -run Storms`). The earlier figures are those recorded in [entry 46](46-a-long-path.md).

| Holders, fetchers | Floor | Entry 46 | Now |
|---|--:|--:|--:|
| 400, 1 | 2.8 | 3.4 | 3.5 |
| 400, 200 | 7.4 | 10.3 | 11.2 |
| 5, 595 | 22.1 | 28.9 | 34.4 |
| 40, and 20 empty disks | 33.8 | 42.3 | 43.0 |
| 40, 20 on `geo` | 6.2 | 17.9 | 22.6 |

**So the new scheduler is slower in every one of these,** by a fifth where holders are scarce and a quarter on `geo`. Their ranges are small and many, which the old one was tuned for. We have not looked for the cause.
On real nodes, a tiny rejoin fell from 9.6 round trips to 5.6 ([entry 81](81-fewer-round-trips.md)). [The results page](../docs/results.md) has whole rejoins.

The two old packages had 5,017 lines. The four that replace them (`relay`, `rejoin`, `transfer` and `uplink`) have about 6,200, comments included.

## What went wrong

- **Moving an overdue request at once** made its block come twice whenever it had been sent already, which on a thin downlink was every time. Only a silent link's requests are now repeated (`68c2ce5`).
- **The round trip was kept as a minimum,** so one low sample shut a link's window to two blocks for good. Other links had hidden that, until a simulated depot had only one (`d6a8e41`).
- **A wrong piece that had been passed on** came back from the unfinished copies, and spoilt every retry. A run that was bad is now taken only from a node that has applied it (`d6a8e41`).

## What became of the old heuristics

The first design had thirteen timers and special cases that had shown no gain in a rejoin's time, or that no test needed. We meant to measure each alone, and delete it unless it won.

| Name in the code | What it did | What became of it |
|---|---|---|
| the respite, `ExtendRespite`, `pressed` | put off flushes during a storm | [Measured together, and deleted](74-deferred-flushes.md) |
| `transport/records.go` | woke a reader once for each TLS record | [Measured, and deleted](82-two-heuristics-measured.md) |
| `settleTime` | closed no surplus links after a swap | [Measured, and deleted](82-two-heuristics-measured.md) |
| `backlogWait` | waited for a backlog before fetching a proposed snapshot | [Measured, and kept,](57-when-to-compact.md) with a test |
| `crowdedPrice` | drove subscribers away from a node whose uplink was over 60% full | Measured, and deleted: see below |
| `heavyGap` | sends a few very large changes as a run | Kept. `TestAFewHeavyChangesTravelAsTheirNetEffect` fails without it, and it was [timed later](116-where-the-bytes-go-on-600-nodes.md#two-questions-left-by-entry-75) |
| `hadBetterWait`, `promiseLoad`, `moveTrips`, the doubled wait for a half-fetched run, the short wait for a fetch's last pieces | chose a source, and when to leave it | Went with the old schedulers, **not measured alone** |
| `farShare` | used 82% of the uplink on a long path, not 85% | Likewise |
| `latePatience` | shortened the gate's wait after a long rejoin | Went with the gate ([entry 65](65-the-merge.md)) |

A node tells its neighbours a *price*, which grows with the load on its uplink, and they prefer cheap sources. `crowdedPrice` made that price rise nine times as steeply beyond 60%.
With one thin node among 16, it made no clear difference. With all 30 nodes' uplinks busy, it did harm: subscribers ran from one source to the next, and each switch repeated some changes. Three seeds, 20 simulated seconds each:

| Uplinks of 22 kB/s, and 1,200 changes a second | Uplink in use | Changes that came twice | Switches by a node | Write to visible, p99 |
|---|---|---|---|---|
| with it (`52d3de2`) | 87% | 13.1 to 13.4% | 280 to 283 | 1.17 to 1.19 s |
| without | 73 to 74% | 0.13 to 0.17% | 4 to 5 | 0.74 to 0.76 s |

## What was not measured

- No other design was built. Giving each old scheduler several sources for one piece would have been the alternative.
- The new scheduler has timers of its own, in each package's `tuning.go`. Its tests cover the behaviours that they are for, and [entry 119](119-the-schedulers-rules-alone.md) measures nine of its rules alone.
- The merge, the snapshot and the scheduler all changed together, so no run on real machines shows the scheduler's own share of a gain.
