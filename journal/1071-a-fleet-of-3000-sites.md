# A fleet of 3,000 sites

2027-01-10

**Status:** measured at `2e742962`, one run, with a clean audit.

**Summary:** **the target of 60 s was missed: the last site took 147 s, and every full node at least 77.** Ships' slowest 1% of writes took 4 s, and full nodes needed up to 3.3 GiB.
Half of all sites were done after 3.6 s, and 90% after 20.8. Nearly all the full nodes waited for two ships, which had handed their backlogs to one lagging hub. The audit read 30 million documents twice, and found nothing wrong.

## The question

This was written before the run.

[The fleet's benchmark](884-a-benchmark-of-a-fleet.md) has run only on one machine, with a small share of the sites. That cannot show:

1. whether 30 hubs carry 100 depots and 2,870 ships, with every request answered and a clean audit;
2. what a hub spends on so many leaves, in processor time and memory, and what a ship's link carries;
3. how long ships take to be level when many return at once, and what holds the last.

## The run

The seed was new. Each of 45 eight-core virtual machines had two or three full nodes, on cores of their own, and 63 or 64 ships, which shared the rest with the benchmark. No machine was replaced or left out. It took 15 minutes.

    FIRST=120 lab/bench/on-each-machine … 45 … 73451 … fleet --patience 5m --deadline 22m --wind-up 4m --profile

There were 30 hubs with two cores, 100 depots with one, and 2,870 ships on 150 kbit/s. Each site had 10,000 documents, and made 3.3 edits a second. A third of the depots and ships returned after three hours, as a hub with 52 ships died.

**[It is kinder](1030-fitting-3000-sites-in-half-an-hour.md#what-was-too-kind) than a real fleet.** The hours were played faster than real time, as net effects in batches. No document had been edited before the outage, the year's past was made up, and the links were imitated. No ship had been away for weeks.

**How it was counted.** The limit is the compressed net change over a link. That is 172 MB over a returning depot's downlink, and 59 kB over a returning ship's uplink.
A site is done once it has the newest epoch, the backlogs that it needs and writes from after the hub's death, and says that it is current. There is no earlier run of this size.

| Seconds after the heal: half, 90%, last | 29 hubs | 33 depots that returned | 67 that stayed | 957 ships that returned | 1,913 that stayed |
|---|---|---|---|---|---|
| **Done;** the target is 60 | **78.1, 96.9, 99.7** | **78.3, 78.9, 101.7** | **78.2, 78.7, 147.4** | 11.5, 33.1, **99.8** | 2.7, 4.3, 19.6 |
| **The limit** | | 13.8 | | 3.1 | |
| Has the newest epoch | | 26.8, 37.3, 76.5 | | 9.4, 13.7, 78.1 | |
| Has the backlogs | 78.0, 78.8, 98.8 | 78.1, 78.5, 100.7 | 78.1, 78.4, 143.9 | 9.4, 13.7, 78.7 | |
| **Up to the 90%, at 20.8 s** | | | | | |
| computing, of one core | 127% | 74% | 34% | 5% | 3% |
| threads queued for a core | 213% | 41% | 42% | 37% | 29% |
| sending; receiving | 7%; 1% | 12%; 41% | 6%; 5% | 11%; 6% | 3%; 2% |
| blocked on the disk | 1% | 1% | 2% | 0% | 0% |
| waiting for the epoch | 4% | 32% | 4% | 50% | 2% |
| … for backlogs | 16% | 1% | 95% | 0% | 0% |
| … to be current, or for later writes | 0% | 0% | 0% | 13% | 15% |
| A core, just before the heal: median | 43% | 3% | 10% | 3% | 3% |
| A read in ms: typical, p99, p99.9 | 1.3, 186, **524** | 0.9, 97, **251** | 1.0, 141, **346** | 1.3, 135, **346** | 1.3, 135, **354** |
| A write, likewise; the bound is 50 | 4.9, 362, **4,355** | 4.5, 182, **674** | 4.5, 659, **3,083** | 4.8, 4,064, **8,491** | 4.7, 3,793, **7,744** |
| Received; sent in the 147 s: median | 80; 391 MB | 178; 12 MB | 52; 6 MB | 63; 108 kB | 44; 76 kB |
| Peak memory, MiB: median, most | **2,705, 3,368** | **1,952, 2,141** | **1,636, 2,349** | 73, 78 | 66, 69 |
| The next compaction, s | 66, 66, 67 | 66, 66, 79 | 66, 66, 79 | 84, 87, 96 | 71, 75, 87 |

The last site took 10.7 times the limit, and the median full node 5.7. A depot's budget was 768 MiB, and a hub's twice that. The three hourly compactions before the heal took 36, 49 and 58 s, and their last ships 52, 99 and 84.
All 130 full nodes ended with one digest. No step was late, and no site died but the one hub.

## Why the last were last

**One machine's three full nodes all lagged,** and were done at 100, 119 and 147 s. Its two depots computed for under 40% of the time, and had threads queued for 70%. The machine had measured as quick, and this benchmark does not record what the hypervisor withholds. So we do not know what took their cores.

**The others *waited for* its hub.** Of the 129 full nodes, 123 last lacked the backlog of one of two ships. Both ships had linked to that hub at 9 s, and had its epoch by 26.
They left it at 65 s, since [a leaf now stays a minute](1032-leaves-in-a-large-return.md) with a hub that is catching up. They linked to another at 69 s, and their writes were everywhere at 78.
All 165 moves from a stale hub were from that one. So the patience that kept ships from going round the hubs also set this run's median.

The last depot that returned was on *a slower machine,* by 1.9 times, and fetched its 96 MB for 75 s. It would have missed 60 s in any case. The dead hub's ships were done by 20 s.

## What we did not explain

- **Ships' writes waited for seconds,** at 3 to 5% of a core each. They shared cores and one disk with 60 others, but were blocked on the disk for under 1% of the time. We have not separated the product from the machine.
- **2,865 ships said that they were offline during the return,** 24,270 times in all, and mostly in its first minute. None did in the ten seconds before the heal.

## What stands in the way

| | The machines were | So |
|---|---|---|
| Full nodes, until 78 s | waiting for two ships' backlogs, which sat on a lagging hub | a ship should also hand in elsewhere if its hub does not pass its writes on |
| A returning depot's epoch, at 27 s | busy, at 74% of a core with the downlink 41% used | make the rebuild of 30 million documents cheaper |
| Hubs | busy, with two threads queued on average. One spent 30% of a core on scanning for runs | give hubs more than two cores, or share those scans |
| Memory | | [the index](1031-a-node-with-30-million-documents.md#what-stands-in-the-way) must leave the heap |
