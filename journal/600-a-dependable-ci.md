# 600. A CI that overlaps its steps, and isolates its tests

**Status:** built.

**Summary:** CI refused four runs in five, and took 45 minutes. Each test of real nodes now has its own network and mount namespaces, a missed set-up is staged again, and the steps run side by side by priority. The histories became only 4% cheaper. A run needs about 42,000 seconds of processor time, so expect 25 to 28 minutes on 32 cores.

All figures are from a machine that other work shared, mostly from six of its cores.

## What made it fail

| Cause | Cure |
|---|---|
| The benchmark's test drew ports inside another package's range, its subtests could draw the same ones, and a child being forked kept a trial listener open | `nodetest.FreePorts` claims a token for each port, and dials to see whether it is free |
| Packages, scripts and scenarios shared ports, `/run/netns` and `/dev/shm` | `scripts/isolate`, which costs 30 ms. `go test -exec` also turns off the cache of results, which had let a run skip many packages |
| A script's set-up could miss | Exit 2 is staged again, up to three times, and counted |
| An allocation count depended on when the collector emptied the pools | It keeps its pools. The test then needs 3.8 GB |
| A script that searches the simulator's seeds met `go test`'s own limit of 10 minutes on crowded cores | The runner's 20 minutes apply, as to any script |

Staging again could hide a real failure, since scripts exit 2 for anything unexpected. So replicas that differ now exit 1, and a node's panic or a hang is never staged again. A wait that runs out still exits 2, so a rare stall can pass at the second try. Each such try is printed with its logs: read them.

`restart-after-a-homecoming-leaves-overwritten-values-listed` had failed 18 of 22 runs under load at 507aa630. After 78a62f51 it passed 24 of 24, twelve at a time on two cores, half of them with a pause of 15 s before the kill. That commit had also mended the race between `rmtree` and a running node.

## Sharing the cores

| Option | Why, or why not |
|---|---|
| One step after another, as before | 45 minutes, with most cores idle for the last 20 |
| Everything at once | Scenarios break their 2 s bound on crowded cores ([entry 414](414-why-ci-failed-again.md)) |
| **Simulated work at `SCHED_IDLE`, and real nodes on separate cores** | Chosen. A thread of that class yields at once, and has a fifth of the weight of `nice 19` |
| Cores of their own for the four scripts whose verdicts have a tight clock | They would mostly stand idle. The other scripts are niced below them instead |

The price is that any other program on the machine starves the histories: beside some 150 runnable threads, a test of 3 s took 29.

Under the race detector the store's tests take 800 s on one core. Their cached result had hidden that. They now run beside everything else.

## The first run on 32 cores

It took 1,529 s, beside other work, but **its histories were stopped after about 1,000.** No whole run has been timed.

| Step | Length, s | Processor time, s |
|---|---|---|
| Building the programs, and `lint` | 94 | 399 |
| `race` | 759 | 3,756 |
| `bugs` | 682 | 4,190 |
| `allocations`, `typescript`, `console`, `nat` and `full-load` | 183 | 385 |
| `scenarios` | 487 | 4,466 |
| `storage` | 955 | 1,865 |
| `simulated` | 1,088 | 6,413 |
| `histories`, from a later run, in which one never ended | | 20,735 |

That sums to 22 minutes of every core. The histories left a tenth of the cores idle even when little else ran; more workers than cores may fill those, and we have not tried it. Four short steps have since moved behind `bugs`, to even out the two lanes.

No script was staged again, in that run or in two crowded runs on six cores. The scenario `overload` failed, for [a cause of its own](#overload-timed-its-own-checker). Once mended, and beside the histories, it passed 3 of 3, and its slowest put or patch took 0.22 s.

## Cheaper histories

Each variant played the same 24 seeds at the same time, once. Their hashes and marks were equal.

| Variant | Processor time | Memory |
|---|---|---|
| Before, `GOGC=600` | 71.9 s | 0.97 GB |
| **The reference closes its replays, keeps a key's state while time stands still, and shares outlooks between depots** | 68.8 s | 0.88 GB |
| That, with `GOGC=200` | 75.2 s | 0.39 GB |
| That, with `GOGC=2000` | 68.3 s | 2.7 GB |
| That, with profile-guided optimisation | 67.2 s, and 151 s to build | 0.90 GB |

The three changes were not timed apart. The shared outlook saves one replay in five.

- **Taken back:** decoding only one transaction's enders in `crdt.Replay.missedBy`. With the first two changes above, it took 30 histories from 147 s to 129. But it redrew one of them, probably because the replay's reads decide what it spills to the simulated disk.
- **A wrong guess:** that the reference's fifth of the time could mostly be saved. It judges every transaction afresh on purpose, and a few long histories account for much of that: seed 15 took 22 s, where most take 2 to 3. The rest of the profile is flat.

## `overload` timed its own checker

In the first whole run, four writes took 2.1 to 2.4 s as the burst began, at the two nodes that were not flooded. [Entry 414](414-why-ci-failed-again.md) had put the same breach down to crowded cores.
But reads at all three nodes were as slow, and four fifths of the burst's requests left more than 3.7 s late. The checker's 600 goroutines were encoding their batches, and its other clients queued behind them with their clocks running.

It now encodes them beforehand. The whole burst then arrives within 0.3 s, which is harder on the node, and in three runs the slowest write elsewhere took 0.24, 0.30 and 0.48 s.

## One history is the tail

In a whole run at `680889a9`, the scenarios ended after 22 minutes, and all but one of the histories after about 24. That one is 7953, in which twelve depots make some 750 writes, many of them claims on the same three keys.
Alone it takes 273 s, of which 175 go on the reference's replays. It passes, but we first took it for a hang, and nothing named its seed.

## A wait that missed a write

`TestTheFoldersOfDepotsAndLeavesOpenWhole` failed in one of three runs: a leaf lacked one document when the swarm had rejoined, and had it at the next look. The test waited for each leaf's last write, but not for the last urgent one, which travels apart. It now waits for that too, and compares as before.

## Digests that were compared while a node wrote

The sink's test once found unequal digests just after a return. It took for granted that nodes whose clocks agree write nothing more, but a node now [completes a put that raced a delete](620-completing-a-put.md) by a change of its own.
In a loop that ended 16 runs under load, the digests differed three times, and each time the clocks had moved. The comparison now settles again in that case. Unequal digests of equal clocks are still an error.
