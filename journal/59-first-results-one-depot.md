# Results of the first design: one depot at full size

**Status:** a record of the first design. [The results page](../docs/results.md) has the present figures.

**Summary:** one node with the full data, fed by stand-ins for the other 599 depots, kept up with 30,000 changes a second on a fifth of a core. It missed the aim of 15,000 durable writes a second,
and clients waited far too long when every depot wrote the same documents. The last section times several builds against the first working one.

One `tideline serve`, held to one core, with 3 million documents (4 GB) and 599 other depots writing 30,000 changes a second between them.
For the time that a whole swarm takes to rejoin, see [Measuring a rejoin](../docs/bench.md).

**These figures are of the first design.** The command that took them, `bench node`, stood in for the other depots by speaking the
peers' protocols itself, so it could not outlive them. It is in commit `d43f095`.

**The machine was shared and busy:** a 32-processor AMD EPYC virtual machine with a load average of 20 to 40, and one disk for everyone. Other programs
took under 4% of the node's own core in the `freight` runs, but they shared its caches, and the same work varied by half from one minute to the next.

## `freight`

These are the only two runs of every stage, ten minutes and a few commits apart. [Later ones](#on-a-crowded-core) have the clients on the node's core.

| What | Bar | `09b282d` | `e3d3597` | |
|---|---|---|---|---|
| CPU to receive, log, apply and relay 30,000 changes/s | 25% | 19.1% | 17.4% | met |
| … with its own 50 reads and 50 writes a second | | 27.6% | 29.2% | |
| highest sustained rate of remote changes, /s | 300,000 | 317,000 | 264,000 | **once in two** |
| … CPU at that rate | | 87% | 81% | |
| peak memory, through fold and rejoin | 1.5 GiB | 1.04 | 0.93 | met |
| peak disk, over eight epochs | 5 GB | 2.80 | 2.79 | met |
| bytes received for each change, all overhead included | 10 | 6.1 | 6.2 | met |
| CPU to fold an hour's changes | 10 s | 12.2 | 8.3 | **once in two** |
| read / durable write, p99.9: steady | 50 ms | 19 / 41 | 23 / 23 | met |
| … folding | 50 ms | 61 / 108 | 23 / 41 | **once in two** |
| … rejoining, with 50,000 offline changes | 50 ms | 19 / 41 | 23 / 28 | met |
| … with 540,000 | 50 ms | 28 / 50 | 41 / 50 | met, at the edge |
| writers paused by the swap, with 50,000 / 540,000 | 5 ms, no larger | 0.133 / 0.146 | 0.132 / 0.146 | met; the second is 0.014 ms larger |
| fetched to rejoin after 3 hours, MB, in those two rejoins | | 45.4 / 40.6 | 41.5 / 40.1 | |
| … over the compressed net change | 1.5 | 1.63 / 1.45 | 1.51 / 1.44 | **twice in four** |
| that rejoin, on an unshaped link | 15 s | 10.9 / 12.7 | 8.6 / 12.2 | met |
| restart to serving, after a kill late in an epoch | 5 s | 1.4 | 1.6 | met |
| durable writes from 64 local clients, /s | 15,000 | 10,700 | 9,600 | **missed** |

A restart in the midst of a storm [takes longer](39-taking-in-a-backlog.md), and may miss its guard on a slow core.

No request was refused and no answer was wrong. A shorter run of the earlier `e186298` was worse in three rows: 208,000 changes a second at 75% of the
core, a read p99.9 of 341 ms while folding, and a write p99.9 of 89 ms while rejoining. Its clients still shared a process with the stand-in.

### The misses

- **Durable writes** are bound by the processor, not the disk. `net/http` and its system calls take about 35%, and nothing of ours more than 16%. With a
  small data set the rate ranged from 8,300 to 18,000 as other work came and went. On an otherwise idle VM, at full size and alternately, `e3d3597` gave
  10,634, 9,715 and 10,610 a second, and `789b136` gave 10,703, 10,028 and 10,100, so noise is not the cause. [Journal 16](16-the-write-path.md).
- **The highest rate** was partly the stand-in's limit, as the node had time to spare. A change costs it 2.7 to 3.1 µs: applying and logging 29%,
  encoding for a neighbour 26%, flushing and merging tables 21%, decoding 13%.
- **The fold's** largest part is compressing again the long values that lie beside each created or deleted document, about 4 s. The second run has a fix
  that helps with that.
- **Waits while folding.** There are only some 1,300 requests of each kind, so p99.9 is the second worst. Traces show two causes: the log's fsync on a busy
  disk, and the collector marking for 40 to 95 ms on the same core. [Journal 17](17-one-core-under-load.md).
- **Bytes to rejoin.** The floor counts a counter as one sum, and gives a value only a writer and a place in the workload. A replica also needs each
  visitor's tally, and each value's change number and time. Against values alone, with no writers or times, the ratio is 2.2 to 2.5.
  Since these runs the snapshot's own benchmark has gone from 1.48 times the net change to 1.25, and rebuilds in three quarters of the CPU. [Journal 29](29-a-cheaper-rebuild.md).

## On a crowded core

`--crowded --window 45s --offline 50000` holds the clients to the node's core. In most runs another program took a further 30% of it, as a network tunnel might.
The load average was 45 to 75. Read / write, p99.9 in ms, one run each; with 400 to 2,400 requests of each kind, that is the worst to the third worst.

| Build | `e50406d`, traced | `8f06ec4` | `ff140a4` | `9ea079f` | `9ea079f` |
|---|---|---|---|---|---|
| the other program | yes | yes | yes | yes | no |
| steady | 50 / **73** | 19 / 23 | 19 / 41 | 23 / 34 | 19 / 28 |
| folding | 41 / **61** | 23 / 34 | 28 / 41 | 34 / 50 | 34 / **89** |
| taking 200 runs of two hours each, sent within 7.5 s | 41 / 41 | 34 / 50 | 28 / 50 | 28 / 41 | 41 / 50 |
| rejoining | 23 / 50 | 16 / 23 | 34 / 50 | 41 / **73** | |
| seconds to fold | 20.9 | 18.3 | 18.7 | 22.0 | 9.8 |
| … to take the runs | 8.1 | 19.1 | 30.6 | 8.0 | 9.0 |
| … to rejoin | 14.5 | 19.6 | 14.6 | 15.5 | |

Reads meet the guard. **Writes are at its edge, and missed it once in each of the last two runs.** We did not trace those two; in other traces the log's fsync, on a disk that
others were using, was a slow write's largest part. On one core, background jobs run at a lower priority ([journal 30](30-waits-on-one-core.md)). In the two middle
builds flushes did too, which may be why the runs took so long. The last run also sustained 374,000 remote changes a second, and made 9,800 durable writes a second: **still a miss.**

## Other workloads

Single runs with short epochs. Every answer was right, and none was refused. The first three are `--crowded --window 30s --missed 1 --offline 5000`.
`large` had its data in memory, and `--window 15s`.

| `--workload` | `scatter` | `hotfield` | `churn` | `large` |
|---|---|---|---|---|
| flags | `--depots 600 --epoch 5m --every-change` | `--depots 600 --docs 200 --epoch 5m` | `--depots 600 --epoch 2m` | `--depots 60 --epoch 2m` |
| build | just before `ff140a4` | the same | `9ea079f` | `09b282d` |
| changes a second | 30,000 | 30,000 | 30,000 | 3,000 |
| CPU, without / with clients | 22% / 44% | 15% / 22% | 49% / 67% | 16% / 23% |
| bytes for each change | 12.7 | 5.3 | 122 | 247 |
| CPU to fold, s | 13.4 | 0.7 | 13.8 | 2.9 |
| read / write p99.9, ms: steady | **61 / 192** | 13 / 23 | 28 / 34 | 7 / 7 |
| … folding | **131 / 232** | 9 / 16 | 34 / **73** | 16 / 19 |
| … rejoining | not run | 6 / 11 | 23 / 34 | 19 / 23 |
| rejoin: s, MB, over the net change | not run | 0.8, 0.9, 1.2 | 11.8, 22, 0.9 | 2.5, 63, 1.9 |
| peak memory, GiB | 1.14 | 0.54 | 1.17 | 0.81 |

**`scatter` misses the 50 ms guard by up to five times.** Its hottest documents hold a value from every writer, and a read of one lists up to 1,800 conflicts. At `e50406d` the
same run waited 3 s at rest and 23 s while folding, as marks grew with the square of the writers. **A whole hour is worse still, so compact such a swarm often.** Change by change at `7ec82bf`,
it gave waits of 158 / 281 ms at rest and 192 / 341 while folding; the fold took 29 s of processor time in 83 s. Peak memory was 1.17 GiB and disk 4.7 GB, and the audit was clean.
An earlier hour, at `8f06ec4`, waited up to 7.3 s while folding, and failed its audit on two documents through a fault in the stand-in ([journal 30](30-waits-on-one-core.md)).
`large` ran at a tenth of the swarm, since the whole would need 60 Mbit/s from every uplink.

A depot that returned with six hours of `large` (66 MB compressed, to each of the others) kept no client on any depot waiting over 50 ms:
`tideline-lab bench rejoin --workload large --depots 3 --away 1 --docs 20000 --hours 6 --net-effect --writes running`.

## How a rejoin grows

`--stages rejoin` on `09b282d`, with 60 depots (300,000 documents) unless it says otherwise, and the data in memory. One run each.

| Varying | | Seconds | MB | Over the net change |
|---|---|---|---|---|
| the outage (`--missed`), with 50,000 offline changes | 1 hour | 0.8 | 2.2 | 1.70 |
| | 3 hours | 1.4 | 3.9 | 1.45 |
| | 6 hours | 1.7 | 7.3 | 1.36 |
| | 12 hours | 2.0 | 11.5 | 1.68 |
| offline changes (`--offline`), after 3 hours | none | 1.5 | 3.8 | 1.45 |
| | 50,000 | 1.4 | 3.9 | 1.45 |
| | 540,000 | 1.9 | 4.0 | 1.47 |
| keys, with the same 180,000 writes (`--epoch 20s`) | 300,000 | 0.6 | 0.4 | 1.79 |
| | 3,000,000 (`--depots 600 --rate 5`) | 2.3 | 1.6 | 3.63 |

It follows what changed. The three-hour rejoins came after 10, 13 and 16 epochs of history, and fetched the same. Keys count in two ways: the same writes
land in more blocks, each of which must be rewritten, and the manifest is larger. Over those first ten epochs (`--stages epochs --epochs 10`) the disk at
an epoch's end rose from 217 to 273 MB, fell to 239 when old packs were reclaimed, and ended at 245.

## What stands in, and what it hides

The node has eight neighbours over real TLS on loopback. One is a whole replica; seven only relay. The node must pass each change on once.
[Journal 15](15-standing-in-for-the-swarm.md) has the reasons.

- **Hours are played faster than real time,** as the last write to each slot in each ten minutes, with its true number and time, unless `--every-change` is given. What is timed runs at the
  real rate, each change by itself. The node's offline changes are all made, a hundred to a request.
- **There is one voter and a roster of two,** so votes and presence for 600 are not in the CPU or the bytes. The node does not vote.
- **Bytes** are the kernel's count, with headers and acknowledgements added as if packets were 1,500 bytes. Nothing is lost or sent twice.
- **The snapshot is in the page cache,** and memory is the process's peak resident size; the node is not confined to 4 GiB.
- **The fold's CPU** is what the node used from the proposal until its swap, less the steady load's share.
- **Checked:** every read as it is made; at the end, all of the node's own documents, 5,000 of the others' against a model, its digest against the
  hub's, and that nothing is quarantined. Waits count from when a request was due, and are rounded up by at most a fifth.

## Against earlier builds

Alternately, on an otherwise idle 32-core VM, with a new seed each time. Nine depots share the machine, each held to a core; three return. Every audit was clean.

    tideline-lab bench rejoin --binary OLD_OR_NEW --depots 9 --docs 70000 --rate 700 --link leo --net-effect --writes running --cpus 2,4,6,8,10,12,14,16,18

| | `v0.1.0` (`967ae79`) | `f74ded5` |
|---|---|---|
| seconds to converge (floor 1.7) | 8.50, 8.52, 7.37 | 5.93, 6.23, 5.79 |
| a returning depot received, MB (net change 5.0) | 9.5, 9.1, 8.9 | 5.3, 5.3, 5.3 |
| … and sent | 10.0, 9.7, 8.6 | 4.1, 3.6, 3.5 |
| write while rejoining, p99.9 ms | **232, 192, 192** | 41, **89**, 50 |
| read while rejoining, p99.9 ms | 50, 34, 34 | 28, **61**, 23 |
| write to visible, p99 s | 0.5, 0.3, 0.4 | 0.3, 0.3, 0.3 |
| peak memory, MB | 533, 549, 537 | 553, 579, 587 |

The median time is 30% better, and memory 8% worse. It is no better than `8c33a8f`'s. The earlier comparisons, each against its own three runs of `v0.1.0`:

| | Seconds | `v0.1.0` | Write p99.9, ms |
|---|---|---|---|
| `8c33a8f` | 5.46, 5.48, 5.87 | 8.16, 7.77, 8.41 | 41, 41, 41 |
| `74dbcf7` | 6.14, 7.10, 6.08 | 8.51, 8.31, 7.41 | 50, 50, **131** |
| `4cb3be4` | 6.73, 6.71, 6.62 | 8.28, 7.68, 8.15 | 50, **61, 61** |
| `071d4a7` | 7.61, 7.71, 7.48 | 8.34, 8.10, 7.87 | 41, 50, 50 |
| `11d92ff`, twelve depots of 50,000 documents | no gain; both took 7.0 to 7.4 | | |

Two other cases, in the same way, against `1514835`:

| | `1514835` | `8c33a8f` |
|---|---|---|
| the command above with `--together`: seconds | 8.55, 7.21, 9.30 | 7.28, 7.04, 7.19 |
| … write while rejoining, p99.9 ms | 34, 34, **61** | 41, **108**, 34 |
| `--workload large --depots 15 --docs 2000 --hours 0.6 --net-effect --link leo --writes stopped`: seconds (floor 10) | 46.4, 43.3, 46.0 | 31.8, 34.0, 35.7 |
| … a returning depot sent, MB | 68, 64, 64 | 44, 51, 54 |
