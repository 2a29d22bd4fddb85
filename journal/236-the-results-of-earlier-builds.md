# The results of earlier builds

**Status:** a record. [The results page](../docs/results.md) has the present figures. "Now" below means the build that its table or section names.

**Summary:** every workload and outage on 6 to 600 nodes, from 0.1.0 until short sums and runs read in place. All but the first section and `freight` on 600 nodes were measured before `450e2491`.

## What the fixes cost

Six nodes with a core each, on `freight` at a tenth of the size, with writes stopped at the heal. The builds took turns, three times each, on a 32-core VM whose other twenty cores ran two more workloads.
One `tideline-lab`, that of `fde841d2`, judged both. The figures are the median and the range. Every audit was clean, and the machine was never saturated.

    taskset -c 0-11 tideline-lab bench rejoin --binary … --outage stopped --seed 7 --age 2 --margin 4s --moment 0.5 --patience 3m

| | `450e2491` | `fde841d2` |
|---|---|---|
| seconds to converge, for a floor of 9.2 | 15.5 (15.5 to 16.2) | 15.2 (14.6 to 16.1) |
| received by a returning depot, MB | 4.4 (4.4 to 4.5) | 4.3 (4.2 to 4.6) |
| its processor time in the return, s | 3.5 (3.5 to 4.4) | 3.6 (2.9 to 3.7) |
| a read, p99.9, ms | 14 (9 to 23) | 9 (6 to 12) |
| a write, p99.9, ms | 12 (11 to 21) | 13 (11 to **47**) |
| write to visible, p99, s | 0.41 (0.36 to 0.95) | 0.48 (0.47 to 1.44) |
| peak memory, MiB | 448 (446 to 452) | 419 (393 to 426) |

So the fixes since `450e2491` cost nothing that this size shows. The links are the limit here, and six writers hide what grows with their number. **`scatter`, `contend` and the full size have not been timed since.**

The fixes between `63debed` and that release did cost. At a tenth, `freight` went from 13.7 to 15.3 s and `scatter` from 48.7 to 58.9 s. `contend` went from 52 s to 58 and **75 s** on a busy machine, which is [a known issue](bugs/backlog-of-claims-takes-over-60-s-to-converge.md).
At full size `freight` took 0 to 7% longer, and a tenth more processor time. [Journal 182](182-hand-ins-and-seats-on-real-nodes.md) has every run.

## Against the targets

All at full size: 3 million documents, one core for each node, and `leo` links unless it says otherwise. **Each figure is a single run.** A miss is in bold.

| | Target | First design (`d43f095`) | Now |
|---|---|---|---|
| `freight`, 30 nodes | 25 s | **37.1** | **33.2**; the median node took 26.6 |
| `freight`, 600 nodes | 25 s | not run on this benchmark | [below](#six-hundred-nodes) |
| `scatter` | 60 s | not run | **432.6**; the median node took 153.8 |
| `churn` | 60 s | **never converged** | 48.6 |
| `contend`, with one booking in 30 played | 60 s | not run | 44.0 |
| `contend`, with one in five | 60 s | not run | **five nodes of 18 not in 360 s;** the median of the others took 100 |
| `contend`, with one in 30, after an even split and with flapping links | 60 s | not run | **73.8** |
| `churn`, after an even split and with flapping links | 60 s | not run | **83.1** |
| `hotfield` | 60 s | not run | 25.0 |
| `freight`, after an even split | 60 s | not run | 19.8 |
| `freight` from three epochs, with flapping links and kills for 30 s | 60 s | not run | 54.7 |
| `freight` on `geo`, at a tenth of the rate | 45 s | not run | **54.6** on [18 nodes](#other-networks-and-applications) |
| the same on 600 nodes | 45 s | not run on this benchmark | **83.5**; the median node took 76.4 |
| `freight` through two hubs, one of which is wiped | 60 s | not run | 24.4 on 30 nodes and 36.0 on 24, with [more cores for the hubs](101-what-holds-a-hub-back.md#later-runs-with-hubs) |
| an empty disk | 1.2 GB | | 1.09 GB, in 142 s, on [six nodes](#other-networks-and-applications) |
| `large`, a net change of 270 MB | 2 floors | not run | 1.6 floors (127.2 s) |
| net change that converges in 60 s | 100 MB | | **about 45 MB** of small edits on 30 nodes, [by estimate](#the-sizing-guide) |
| write to visible, p99 | 5 s | 2.0 to 2.2 | 0.7 to 2.2 on 30 nodes; 0.7 to 2.6 with a hub wiped; **13** on `scatter` |
| a read, p99.9, on `freight` | 10 ms | **28** | **34** on 30 nodes |
| a write, p99.9, on `freight` | 25 ms | **166** | **275** on 30 nodes |
| writers paused by a swap | 5 ms | 0.2 to 0.5 | 0.1 on 30 nodes |
| processor time to rebuild after three hours | 2 s | | **2.5 to 3.0 s** in three runs on six nodes; 1.8 s [alone](110-patches.md#results) |
| peak memory on `freight` | 768 MiB | **1,215** | 758 on 30 nodes |

A fold misses its target of 2 s too. An hour of `freight` takes 2.3 to 3.1 s alone, and **4.6 to 6.6 s** in a loaded node: see [journal 110](110-patches.md#results).

## Thirty nodes

These ran on 30 two-core VMs with injected delay and loss. Each node was held to one core, and its load and link had the other. Each node stood for twenty depots, so it took 1,000 writes a second.
There were two sets of VMs, A and B. Processors differ by up to two times from one VM to another, so a difference of a few seconds between two rows means little.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 30 --cpus 1 [the flags below]

Unless `--moment` says otherwise, the heal comes 59 minutes into an epoch, which is the worst moment. The keys have no random part, which is the easier case.

| Flags | Build | VMs | Seconds (median node) | Floor | Read / write, p99.9 ms | Lag p99, s | Peak MiB |
|---|---|---|---|---|---|---|---|
| none | `d43f095` | A | 37.1 (30.1) | 8.8 | 28 / **166** | 2.0 | 1,215 |
| none | `52d3de2` | A | 55.0 (35.6) | 8.8 | **54 / 1,476** | 1.6 | 893 |
| none | just before `28568c4` | B | 33.2 (26.6) | 8.8 | 34 / **275** | 1.2 | 758 |
| `--workload churn --patience 3m` | `d43f095` | A | **26 nodes of 30 in 180 s** | 8.5 | **229 / 1,199** | 2.2 | 1,225 |
| `--workload churn` | just before `28568c4` | B | **66.0** (44.5) | 8.5 | 40 / **112** | 2.2 | 1,132 |
| `--workload churn` | `c6e7e6c` | B | 48.6 (36.9) | 8.5 | 46 / **138** | 2.2 | 807 |
| `--workload large` | just before `28568c4` | B | 127.2 (125.3) | 81.2 | 25 / 50 | 0.7 | 737 |
| `--outage staggered,flap,kill --moment 0.5 --join` | `c6e7e6c` | B | 54.7 (44.9) | 8.0 | 39 / **467** | 1.1 | 738 |
| `--link geo --moment 0.5 --age 2` | `c6e7e6c` | B | 57.1 (54.1) | 26.4 | 30 / **62** | **5.5** | 738 |
| `--hubs 2 --outage wipe --moment 0.5 --age 2` | `c6e7e6c` | B | **116.1** (112.3) | 2.4 | 39 / **223** | **28** | 1,414 |
| `--workload scatter --moment 0.1 --age 2 --patience 10m` | just before `6ae5ad1` | another set | **432.6** (153.8) | 29.7 | **117 / 93,104** | **13** | 1,254 |

The first design did not recover from `churn` even in three more minutes without writes, so that run was not audited.
The rows for `geo` and hubs have [later runs](#other-networks-and-applications).
[Journal 78](78-a-returning-core.md) and [79](79-a-compaction-that-comes-too-late.md) explain the steps between the builds.

**`scatter` overloads the nodes.** Its audit found no wrong answer, but **21,469 writes were refused** with a 503 and had to be sent again, which breaks the rule `keeps-serving`.
Each node spends half of its core before any depot returns, much of that on standing for twenty depots. The last node was held up by a compaction that began before it had caught up.
With flapping links it took 615 s, and 487 s after an even split of one hour, both with refusals and no wrong answer. Sixty depots of the real size, on a tenth of the data and the links' speed, took 131 s.
[Journal 115](115-where-scatter-goes.md) has every run, and accounts for the time and the bytes.

## Eighteen nodes

These ran on three eight-core VMs with injected delay and loss, six nodes to each and one core to a node. Each node stood for 33 depots. The links flap for the first 30 s, where they do.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 18 --cpus 2,3,4,5,6,7 --share-packs [the flags below]

| Flags | Build | Seconds (median node) | Floor | Read / write, p99.9 ms | Lag p99, s | Peak MiB |
|---|---|---|---|---|---|---|
| `--workload hotfield --age 2` | `0d6194a` | 25.0 (22.5) | 8.6 | 25 / **135** | 0.6 | 738 |
| `--outage split --age 2` | `0d6194a` | 19.8 (16.1) | 8.4 | 24 / **166** | 0.9 | 723 |
| `--workload churn --outage split,flap --age 2` | `2135002` | **83.1** (66.1) | 7.8 | **56 / 166** | 2.2 | 840 |
| `--workload contend --age 0 --outage split,flap --bookings-every 30` | `0d6194a` | **73.8** (51.0) | not known | **51 / 144** | **8.3** | 1,212 |
| The same, with `--bookings-every 10` | just before `fa77a47` | **two nodes not in 480 s** (333) | not known | **144 / 190** | **354** | **3,379** |
| `--workload contend --age 0` | just before `fa77a47` | **five nodes not in 360 s** (100) | not known | **55 / 186** | **262** | **2,698** |

All six were audited, and none gave a wrong answer. **In the last two the nodes were overloaded, and refused 63,996 and 3,921 scans,** which breaks a guard. Every node must judge each returning claim, and there were over a million.
[Journal 104](104-a-backlog-of-claims.md) explains them. The figure of 44.0 s for `contend` is older: [journal 76](76-what-a-claim-costs.md) has that run, at `2684c45`.

## Six hundred nodes

This is one run of `0ee0889e`, on 120 eight-core VMs with injected delay and loss. Each had five nodes on a core each, and three cores for their load and links.
Each depot's clients made 50 single writes and 50 reads a second, and each key ends in 64 random bits. The swarm was a day old, and healed 30 minutes into an epoch.

    lab/bench/on-each-machine … 120 … 11 … --depots 600 --moment 0.5 --cpus 4,3,2,1,0 --share-packs --profile

| | | Target |
|---|---|---|
| converged: first node, median, last | 28.1, 30.9, **39.3 s** | 25 s; the bound is 60 |
| floor, for a net change of 30.8 MB | 10.0 s | |
| swapped: first, median, last | 12.4, 15.3, 20.3 s | |
| the difference | **47.9 MB** | 24 |
| received until the last had converged, with live sync: stayed, returned | 38 and 99 MB | |
| write to visible, p99 | 2.6 s | 5 |
| read and write, p99.9 | **37 and 379 ms** | 10 and 25; the bound is 50 |
| writers paused by a swap | 0.2 ms | 5 |
| peak memory | **982 MiB** | 768 |
| rules broken | none | |


**The uplinks are the limit:** they were full for the first 33 s. The run reported saturated machines, so the waits are partly theirs. The hypervisor withheld up to two thirds of a machine's cores in the return, and one disk took a second to sync.
Five nodes shared each disk, and the first epoch's files. A heal later in the epoch has more to move, and has not been run on this build. [Journal 184](184-six-hundred-nodes-again.md) has the other runs, and where the time goes.

**On `geo`, 600 nodes took 83.5 s, and miss both the target and the promise.** That was one run at `27fa0ea`, with eight nodes on each VM and `--link geo --moment 0.5 --age 2`, and so at a tenth of the rate. No rule was broken.
The first design took [64.1 s](54-first-results-on-vms.md#600-nodes) on its kinder benchmark.

| | |
|---|---|
| converged: first node, median, last | 73.3, 76.4, **83.5 s** |
| floor, for a net change of 16.9 MB | 25.7 s |
| swapped: first, median, last | 27.5, 45.5, 58.5 s |
| write to visible, p99 | **10.7 s;** it was 7.7 s before the heal |
| read and write, p99.9 | 17 and 36 ms |
| peak memory | 733 MiB |
| what plain transfers carried, of 20 and 3 Mbit/s | 14.1 and 2.3 |

Here the links are the limit. A node used about a quarter of its core.

## Other networks, and applications

Each figure is one run. The first row ran on one machine at less than full size, and the rest at full size on eight-core VMs.

| Case | Target | Result |
|---|---|---|
| 95% of 60 depots can only dial out; also with a hub killed, or emptied | 60 s, and the guards | 13.7 to 17.9 s. **Clients' waits missed their bound,** on shared cores. [The runs](101-what-holds-a-hub-back.md#later-runs-with-hubs) |
| two hubs, one of which is emptied | 60 s, and the guards | 24.4 s on 30 nodes and 36.0 s on 24, with a lag of 0.7 and 2.6 s. **Writes waited 218 and 95 ms** at p99.9, and **the second run broke a rule,** since mended. [The runs](101-what-holds-a-hub-back.md#later-runs-with-hubs) |
| `geo`, 18 nodes, at `7620eee` | 45 s | **54.6 s,** for a floor of 25.6, with a lag of 4.5 s. Four runs on earlier builds took 54.7 to 55.9 s. [Where the time goes](102-a-long-path-again.md#the-main-job) |
| an index and a change feed on every node | no worse | **27.8 s,** against 19.5 s without |

The last row is at full size: `--scale 1 --cpus 1,2,3,4,5,6 --seed 509 --apps`, six nodes on one eight-core VM. Without `--apps` it is `5ffc2da`, and with it that commit and the changes of `376d72a`.
The index and the feed fill every core, and writes waited **2.9 s** at p99.9, against 0.26 s. [Journal 111](111-a-slow-index-and-a-slow-digest.md) has all three runs. At a tenth of the size, an earlier build took no longer with them (22.9 and 22.5 s, against 21.9 and 23.1).

## Old against new, on one machine

Six nodes with a core each, and a tenth of the documents, the rate and the links' speed. The links are the limit here, and not the processors. The builds took turns, three times each,
on a 32-core VM that ran these cases side by side and nothing else. The figures are seconds to converge: the median, and the range. Every audit was clean.

    tideline-lab bench rejoin --binary … --age 2 --margin 4s --moment 0.5 --cpus … [the flags below]

| Flags | Floor | Old build | Old | Now (`5c54f17`) |
|---|---|---|---|---|
| `--seed 7` | 9.2 | Release 0.1.0 (`967ae79`) | 43.9 (42.3 to 48.1) | 14.9 (14.8 to 14.9) |
| `--seed 7` | 9.2 | First design (`d43f095`) | 28.9 (25.3 to 29.7) | 15.3 (14.9 to 17.9) |
| `--seed 11`, which has random keys | 9.2 | First design | 37.7 (33.7 to 43.3) | 17.6 (16.7 to 17.9) |
| `--seed 7 --outage split` | 9.5 | First design | 18.7 (18.2 to 23.5) | 16.5 (16.1 to 17.3) |

Clients' writes waited 20 to 41 ms at p99.9. With the first design they waited 30 to 117 ms, which was longer in seven of the nine pairs, and with the release 115 to 151 ms.
The gain after a split is small, and the new build was no faster there than at [the last comparison](120-the-baseline.md#an-earlier-comparison).

## The sizing guide

The manual's guide was first fitted to these builds, as below. It is now fitted to [the run at `be7a5cec`](184-six-hundred-nodes-again.md#with-half-the-difference), on which a node sent 22.7 MB of differences and runs for a net change of 30.8, so *k* is 1.3.
That one factor hides two: the difference was 0.9 of its share of the net change, and the backlogs 1.6 of theirs. A returning node used 16.5 s of processor time at the median, and 20.1 at most.
From 30 to 39 s after the heal, with all 600 writing, the mean node received 280 kB a second. The 190 before the heal was for the 400 depots that were then in touch.

Let *C* be the net change, *f* the share of the depots that return together, and *W* the swarm's writes a second.

    U = 0.88 × uplink − 14 W       bytes a second that live sync leaves: 1.2 MB on leo at the full rate
    D = (1 − f) C k                what each returning depot fetches of the others' changes
    B = f C k                      the returning depots' backlog, which every depot receives

    links      ≈  2 + 10 round trips + max(D / downlink, (f D + B) / U)    seconds
    processor  ≈  1.2 to 1.8 seconds for each MB of C

The factor *k* is how much more is sent than the net change. It depends on the data, and each value below is fitted to the run beside it.

| Data | *k* | The links' estimate | Measured |
|---|---|---|---|
| long values (`large`, *C* = 270 MB, 30 nodes) | 1.2 | 116 s | 127 s |
| small edits, and keys that follow a pattern (`freight`, 27 MB, 30 nodes) | 1.6 | 23 s | 27 s for the median node, and 33 s for the last |
| small edits, and random keys (`freight`, 31 MB, 600 nodes) | 2 | 31 s | [20 s for the median node, and 23 s for the last](../docs/results.md#six-hundred-nodes) |

On `geo`, with *k* = 2, the formula gives 82 s for the 600 nodes that took 83.5.

The processor's figure is for small edits, on one core of a VM that also serves clients. Long values cost far less for each MB. On 600 nodes, each had only 0.7 of a core.
The returning ones then took 1.2 s for each MB on the fastest VMs, 2.1 s on the middling ones, and 3.5 s at worst.

So on `leo`, at the full rate, these are about the largest net changes of small edits that converge in 60 s:

| Share returning | The links allow, with *k* = 1.6 | With *k* = 2 | One core allows |
|---|---|---|---|
| a tenth | 220 MB | 180 MB | 35 to 50 MB |
| a third | 75 MB | 60 MB | the same |
| a half | 56 MB | 45 MB | the same |

**The aim of 60 s for any net change up to 100 MB is not met.** A second core should help more than a faster link.

**The formula does not hold if every depot writes the same keys,** as in `scatter`. Each returning depot then sends its own last value of each field, and most of those have been beaten.
So the backlog is many times the net change. At full size that workload [took seven minutes](236-the-results-of-earlier-builds.md#against-the-targets), and two and a half for the median node.

### What a month cost

The table gives what one depot received, in whole IP packets. It sent about as much. Each row is one run of `freight` on 3 million documents, on VMs with injected delay and loss (`leo`).
Each rate was averaged over 12 to 75 s, and multiplied up to 30 days.

| Build | Nodes | Keys | At 20,000 writes a second | At 30,000 |
|---|--:|---|---|---|
| `27fa0ea` | 600 | each ends in 64 random bits | 500 kB/s, or 1.30 TB, soon after a compaction | 400 kB/s, or 1.04 TB |
| `c6e7e6c` | 600 | each ends in 64 random bits | 327 kB/s, or 0.85 TB | 483 kB/s, or **1.25 TB** |
| just before `28568c4` | 30 | with no random part | 233 kB/s, or 0.60 TB | 345 kB/s, or 0.89 TB |
| the first design, `d43f095` | 30 | with no random part | 209 kB/s, or 0.54 TB | 296 kB/s, or 0.77 TB |

The first two rows are the nearest to a real fleet, as every write there was a request of its own. On 30 nodes most writes came in batches. The last column was measured just after a return.
The first row's first figure is high. We think that is because depots were still withdrawing the values that the compaction had beaten, which they do at a limited pace.
The present merge costs 11 to 17% more than the first design's, because a write says which value it replaced. Until `c805e52` that was 55% or more.

A return after three hours adds 55 to 90 MB, far less than the gigabytes that live sync would have taken meanwhile.

### Ten thousand full nodes

This is arithmetic, and not a measurement.

1. **Everyone holds everything.** At the same load for each depot there are 500,000 changes a second. That is over 20 Mbit/s up on a 15 Mbit/s link, and about two cores.
   The data would be 67 GB, and a fold over two minutes. Only [partial leaves](../docs/scale.md#a-fleet-of-ships) cure this.
2. **A commit waits for folds,** and a node that is still folding when it comes is out of live sync until it has folded or fetched the epoch. The more nodes, the slower the slowest.
3. **Clocks and cuts have an entry for each writer.** Their traffic is budgeted, so they would be reported less often, and stalls noticed later. Every start adds one [for good](48-what-grows.md#writers).
4. **Presence and the quorum lease grow with the roster.** Word of a depot would be [minutes old](09-finding-the-swarm.md), and each tally of votes 2.5 kB.

## Figures from the runbooks

Each is one run on a busy machine, and its build was not recorded.

- With 500,000 quarantine entries on three local nodes, a page of 1,000 took 11 ms, a count 3 to 4 s, and a retry or discard by filter did about 10,000 a second.
- Moving from a build before 0.2.0, 300,000 documents (411 MB) took 12 s to export and 18 s to import.

## Against earlier releases

This is `freight` on one 32-core VM, with a tenth of the documents, the rate and the links' speed. The builds took turns, three times each, and the newer one's benchmark judged both. Every audit was clean.

    tideline-lab bench rejoin --binary … --depots … --age 2 --margin 4s --moment 0.5 --seed 35650

| Depots; floor | Build | Seconds to converge | A write, p99.9 ms | A read, p99.9 ms |
|---|---|---|---|---|
| 60; 9.9 s | `450e2491` | 26.2, 25.7, 24.8 | **79, 129, 107** | 35, **62,** 38 |
| | `b0d07492` | 20.0, 18.4, 20.5 | **141, 112, 262** | 44, 35, **218** |
| 6; 9.2 s | 0.1.0 (`967ae79`) | 38.8, 44.8, 44.2 | **316, 112, 79** | 35, 12, 10 |
| | `c443af46` | 13.4, 13.2, 12.7 | 13, 13, 12 | 6, 8, 6 |

Six nodes have a core each. Sixty saturate the machine, and there **the newer build's writes waited longer** in two pairs of three. We do not know why.
Among 30 to 36 depots, `fb6c73ab` and `d0455164` [return as fast as release 0.4.0](950-old-against-new-on-one-machine.md) on `freight`, and with hubs on both workloads. With hubs they miss twice the floor.
