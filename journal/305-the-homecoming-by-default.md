# The homecoming by default

**Status:** on by default. It has not ended on 600 nodes of the real size, where we expect it to miss the minute.

**Summary:** the homecoming had never been timed against runs at a size where it is called ([journal 250](250-the-homecoming-on-600-nodes.md)). Among 60 depots, close to its threshold, it took 59 s where runs took 88.

## The pairs

Sixty depots of the real size on one machine of 32 cores, with writes running, at `d5d27650`. Twenty were away for an hour. The runs alternated, and all were saturated.

    tideline-lab bench rejoin --workload scatter --scale 0.1 --depots 60 --condense --age 1 --hours 1 --moment 0.15 --margin 5s --seed 3051

| | Runs | Homecoming |
|---|--:|--:|
| seconds to converge, for a floor of 19.2 | about 88, 93.4, 86.6 | 58.6, 59.0, 62.6 |
| runs and differences sent by a depot that stayed, MB | 9.6, 9.3 | 4.6, 4.5, 4.8 |
| write, p99.9 ms | 792, 2,564 | 199, 199, 446 |
| read, p99.9 ms | 132, 177 | 69, 45, 245 |
| peak memory, MiB | 732, 736 | 671, 728, 691 |

Our own time limit ended the first run after it had converged, so it has no report. The other five audits were clean.

| Step, in the three homecomings | Seconds after the heal |
|---|--:|
| the call | 4 to 5 |
| the last bundle is sealed | 8 to 9 |
| the last is handed in, and the cut drafted | 23 to 24 |
| the shards are joined | 29 to 30 |
| the last node has the candidate | 56 to 57 |

These links have a tenth of their speed and a bundle has its real size, so the hand-in is slower than it would be at full size.
Without a homecoming the return set off an early compaction, so each returner fetched two epochs and then the runs.
After either, nodes went back to `rejoining` for a moment: once each with a homecoming, and about four times without. The last said `current` at 66 to 70 s, and at 91 to 99.

This is one seed, one workload and one kind of outage. A region, a split and `contend` have not been timed both ways.

## An ordinary ballot at the heal

On 600 nodes one held the returners up for over 130 s ([journal 184](184-six-hundred-nodes-again.md)). Its owner now outbids it if it has named no hash, and each node stops its fold when it hears the call.
That has run only in the simulator, where it spares the return a fold of 40 s and one epoch.

- Any node could outbid it. But the owner might name the hash meanwhile, and one accept would bind the new ballot to it.
- A ballot that has named its hash is still waited for, by the same rule. The two fastest machines name it, and the quorum needs three in four of those that stayed. So much of a slow compaction remains exposed.

## The least time on 600 nodes

This is arithmetic, not a measurement. An uplink carries 1.8 MB a second. On `freight`, live sync and headers left about 1.45 of that.

| Bytes to move | In all | On the mean uplink | Seconds |
|---|--:|--:|--:|
| 200 bundles of 276,000 rows, five times; we assume 12 bytes a row | 3.3 GB | 5.5 MB | 4 |
| the parent's difference, measured at 71 MB, to 200 | 14 GB | 24 MB | 16 |
| the candidate's difference, to 600 | 27 to 48 GB | 45 to 80 MB | 31 to 55 |

The 45 MB is ten times what these pairs sent for one hour away, and so includes some of the parent. The 80 is five times that of the run on 120 nodes, whose hours had too many races.

The links alone thus need 51 to 75 s. The first two rows pass while bundles are sealed and folded, when the uplinks would be idle, so skipping the parent would gain nothing and make the last row larger.
The candidate cannot start before the join, at about 25 s, and a commit and a swap take 3. So this design needs **59 to 83 s** on even machines, and a machine three times as slow needs more.

That does not show that no design could meet 60 s. It would if the candidate's difference were over 58 MB, and nobody has measured it at that size.

## Not done

Neither the leader nor the folders are chosen for speed, and a shard waits for four of its five. Sifts stay, since they serve every return under the threshold.
