# Hand-ins and suspended seats on real nodes, and what the fixes cost

**Status:** a study. It changed no code, and leaves three leads open.

**Summary:** [the hand-in](160-the-hand-in.md) and [suspended seats](150-suspending-absent-voters.md) were put through kills, cuts, wipes and rollbacks under load. No write was lost or doubled, and no epoch had two hashes.
Compaction stalled twice, when a voter restarted within seconds of a large cut. `freight` at a tenth takes 15.2 s, against 15.5 s at `450e2491`. `scatter` and `contend` were not timed, since we allowed them too little time.

## The method

Real nodes of `16e2f626` ran on loopback, on three cores of a busy machine. Each dialled through a proxy of its own, which could go silent or hold it to a rate. It added no delay and lost no packets.
Every node took puts, increments, claims, rival claims and batches, and some asked for `?copies=2`. After each round the digests had to be equal, and each acknowledged write had to show or be listed, once.
A batch had to be whole, and a counter that every batch added to had to equal the batches that showed. Each epoch that any answer named had to have one hash.

## The hand-in

One depot of four was cut off through an epoch of 4.5 MB, wrote values that others then beat, and returned on 256 kbit/s, or on 800 in some rounds with a wipe. New epochs came about every 13 s.
The faults were kills of that depot, of a random one of its three neighbours or of both, a flapping link, a backlog of about the size that waits, and a wipe in mid-fetch.

In 40 rounds, 28,580 writes were acknowledged. Sixteen wipes took 108 that had been promised one disk only, and none of the 1,252 that the wiped depot had confirmed as copied.

- **Lead: answers can be half a minute late.** In two rounds with no fault but the thin link, the oldest unshared change was 25 and 28 s old, though new writes reached a neighbour in 0.4 s. `?copies=2&wait=8s` got 202, and the depot said `offline`, once for 38 s.
  Both had `--downlink 256kbit`. The proxy and the sockets held about 5 s of blocks, which explains the usual 5 to 10 s, and not this. The errors are on the safe side.
- **Lead: a first write once waited 21 s,** in a round that killed neighbours. The build was from before `f5fdaca9`, which stops a giver from waiting on one silent neighbour. We did not show that to be the cause.
  Where the link stayed up and there was no backlog, the first write took 2 to 7 s, and once 11 s when the depot was being killed.
- Behind a backlog a small write waited 30 s to over 50 s, as documented. A depot that was killed every 8 s never handed its backlog in, since the 20 s start again.

## Suspended seats

Of 14 voters 6 were cut off, or 9 of 20. Once a seat was suspended, those in touch restarted in three batches. Then just enough changed sides to give the absent a majority, one of them with its folder rolled back.
Two more were killed, the swarm was split at random three times, and all healed. Random nodes were asked to compact throughout.

In 32 rounds, with about 50,000 writes and 280 epochs, the first suspension took 5 to 10 s. The changed sides never made an epoch, and raised `compaction_stalled`. Compaction came within 3 s of each last heal.
But that side seldom heard from all its members. Probably the rolled-back voter learnt of its later writes from its companion, and so did not vote. Of thirteen, only that one need cross. In three such rounds on `d49c071c` all seven answered, and still made no epoch.

**Lead: a suspension can be withdrawn just after it shows.** In one round `status` showed one suspended seat 6 s after the cut. Within a second an epoch was committed, a voter asked for a new term, and another was killed.
After that no seat was suspended, and compaction stalled, with the right alarm, until the absent returned. Our guess is that the epoch's voters were marked by a proposer that did not yet know who was away. We have no reproduction, and did not ask `members can-restart`.
The other stall was in a first script that killed a voter at the moment of the cut. No suspension can be in time for that. It too ended by itself, 3 s after the heal.

## What the fixes cost

[The results](236-the-results-of-earlier-builds.md#what-the-fixes-cost) have the command. These are the runs of `freight`, in the order that they ran.

| Build | Seconds | Last swap | Returned: MB in, out | Processor, s: stayed, returned | Read, write at p99.9, ms | Lag, s | MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `450e2491` | 16.2 | 8.9 | 4.4, 2.2 | 3.3, 3.5 | 14.4, 20.8 | 0.95 | 448 |
| `fde841d2` | 15.2 | 8.3 | 4.2, 2.2 | 2.9, 2.9 | 12.3, 11.2 | 1.44 | 393 |
| `450e2491` | 15.5 | 8.6 | 4.4, 2.2 | 3.4, 4.4 | 9.1, 11.2 | 0.36 | 452 |
| `fde841d2` | 16.1 | 8.9 | 4.6, 2.5 | 2.6, 3.7 | 5.9, 46.7 | 0.48 | 419 |
| `450e2491` | 15.5 | 9.0 | 4.5, 2.2 | 2.7, 3.5 | 22.9, 12.0 | 0.41 | 446 |
| `fde841d2` | 14.6 | 8.0 | 4.3, 2.2 | 2.9, 3.6 | 8.7, 12.6 | 0.47 | 426 |

`scatter` and `contend` ran beside it with `--scale 0.03`, on ten cores each. We guessed that 215 s would do, and **all twelve runs were stopped at that limit, unaudited.**
`scatter` healed after 172 to 188 s on the release, and 171 to 176 s now. `contend` began its last half hour after 190 to 198 s, and 195 to 210 s now: later in each pair, by 2 to 7%. Allow them six minutes.

For their answers alone, each then ran once on `d49c071c`, side by side on three saturated cores. Both audits were clean, after 405,565 and 30,733 writes.

    tideline-lab bench rejoin --workload … --scale 0.005 --link-scale 0.3 --age 2 --moment 0.5 --margin 4s --seed 7 --unpinned

### The fixes before the release

These used the older benchmark, with the same flags, three runs each.

| | `63debed` | `6b3581b` at a tenth, `e823d23` at full size |
|---|---|---|
| `freight`, a tenth; the floor is 9.2 | 13.7 (13.6 to 14.2) | 15.3 (15.1 to 15.7) |
| `scatter`, a tenth; 27.7 | 48.7 (48.7 to 50.0) | 58.9 (58.3 to 59.9) |
| `contend`, a tenth | 52.3 and 52.9; one was stopped after 420 s in all | all three were so stopped; 75.3 and 58.3 in later runs on a busy machine |
| `freight`, full size, writes stopped; 9.4 | 19.0 (18.5 to 20.6) | 20.3 (19.7 to 20.4) |
| the same, writes running | 27.1 (23.3 to 28.1) | 27.1 (26.5 to 29.9) |
| processor time for both of those whole runs, s | 2,719 (2,531 to 2,725) | 2,978 (2,913 to 3,162) |
