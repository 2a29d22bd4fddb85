# Live sync: trees for changes, a torrent for backlogs

**Status:** its live half is in use. Its way of fetching backlogs was replaced by [entry 75](75-one-scheduler.md), which tells live sync as it now is.

**Summary:** every change must reach every node about once, because uplinks are scarce. So for each writer a node subscribes to just one neighbour, and those subscriptions form a tree.
A node that is far behind fetches a *run*, the net effect of the missing changes, in place of the changes themselves. With 600 simulated nodes, 99% of changes arrived within about a second.

**Background.** To *follow* a writer is to subscribe to it. The *tail* is the recent changes that a node keeps in memory. A *rollout* is the arrival of a new epoch at every node.

2027-01-04

## The problem
Every node must get every change, and upload about as much as it downloads: 2 Mbit/s of a 15 Mbit/s uplink. Flooding eight neighbours would need seven times that.
Then 200 depots return at once, each with a run of about 120 KB that all 600 need. That is 24 MB for every node, so all uplinks together are the floor,
and live changes must keep their 5 s p99 through it.

## The design
- **One source for each writer.** Neighbours report clocks, with a distance for each writer and a price for their own load. A node follows the cheapest neighbour, and only ever
  moves to one that is *ahead* of it. A descendant never is, which keeps cycles out without any tree protocol. A source that is a second and two round trips later than another neighbour is left.
- **Large gaps are pulled, not pushed.** A node keeps two fetches open on each link (more while they are quick), rarest first. Runs get only the uplink that live changes leave.
  A writer's live changes follow its run from the same neighbour, so they cannot overtake it.
- **A run is packed once** and forwarded as it is. One scan also reads what the asker's clock shows that it will ask for next.
- **Changes are never merged** while the tail has them singly, since a run that straddles a cut stops its receiver from folding.
- **A link holds changes for up to 200 ms**, in proportion to the traffic. A quiet swarm sends at the next tick.

## Measured
All in simulated time (`scale_test.go`), one seed, on a shared and busy machine, which slows such a run but does not change its figures. Nodes have about eight neighbours.
**The write rate, the links and the runs are a tenth of full size**, since one process cannot carry more. Clocks do not shrink, so they weigh ten times too much.
CPU, real scans and real TCP are not in these numbers.

| | Lag p50 | p99 | Upload, least and most against the mean | Repeats |
|---|---|---|---|---|
| 600 nodes, `leo`, steady | 0.58 s | 1.01 s | 0.82, 1.13 | 0.06% |
| the same, through a rollout (no scans) | 0.57 s | 1.11 s | 0.87, 1.09 | 0.16% |
| the same, as a tenth go silent with their links left open | 0.57 s | 2.11 s | 0.69, 1.17 | 0.35% |
| 90 nodes, `geo`, steady | 2.16 s | 4.94 s | 0.82, 1.19 | 2.6% |
| the same, through a rollout | 2.35 s | 7.50 s | 0.75, 1.23 | 7.4% |

| A third return with 24 MB, and need 8 MB | Took | Floor | Runs sent, against need | p99 among those who stayed |
|---|---|---|---|---|
| 600 nodes, each alone | 24.1 s | 14.2 s | 1.03 | 1.09 s |
| 600 nodes, in touch with one another | 16.7 s | 10.0 s | 1.03 | 1.12 s |
| 90 nodes, each alone | 21.9 s | 14.1 s | 1.02 | 0.90 s |
| 90 nodes, in touch with one another | 15.7 s | 10.0 s | 1.02 | 0.87 s |

The floor gives runs the whole uplink. Live traffic takes about a fifth of it, and we leave 8% for packet headers; between the first and last seconds, uplinks sat at the full 92%.

At the full rate of 50 changes a second for each writer, on 20 nodes, a node received this much:

| Writers | Clocks and requests | Bytes a change, everything counted |
|---|---|---|
| 60 | 5.9 KB/s | 23.0 (frames are small; it comes to 4% of the uplink) |
| 600 | 3.9 KB/s | 6.20 |
| 1,000 | 4.2 KB/s | 5.98 |

Control traffic is level because a clock is reported less often the more of it moves. An idle link carries nothing.

## What failed
- **Sharing the uplink chunk by chunk, and never moving a fetch.** With 24 nodes and a floor of 4.6 s, the backlog took over 9 s and uplinks fell to 44% in the middle. Every neighbour of a returning depot
  had queued on it, while others that already had the run sat idle. We had guessed that a small window would balance the load with no word of who is busy; it cannot, when at first there is one holder.
  Now a source finishes one run before the next and reports the length of its line, and a fetch that has not begun moves to a line half as long. The same case takes about 7 s; at 90 nodes, 24.0 s became 21.9 s.
- **Fixed margins for switching.** On `geo`, lost packets made links look alternately cheap and dear, and each switch repeats a round trip of the stream: 8.4% repeats. Margins that grow with the round trip gave 2.6%.
- **Trusting "ahead".** A returning node is briefly ahead by a run that it cannot serve in part. At 600 nodes the worst lag among those who stayed read 23 s. We traced that to a node switching to such a neighbour and fetching a whole run that it mostly held, all of which the measurement counted as late. It now goes back to its former source, and only new changes are counted: the worst is 2.85 s. Of the tables, only the row for 600 nodes in touch was measured again after this.
- **A test that judged the network.** The rollout test first required every delivery within 1 s at 1% loss. With no rollout at all the worst was 0.62 to 1.06 s, from packets lost twice. For a while it held only p99 to 1 s with loss, and the worst to 0.7 s without. A review found that this left the slowest 1% under loss unbounded, and that the first limit is now met (1.0 s, with nothing to spare). So the test has both limits on the worst.

## Limits
- `geo` sits at the 5 s bound with 90 nodes, and will exceed it with more: each hop is 630 ms.
- The tail is 96 MB, an estimated 25 s at the full rate. A longer outage is closed by runs, and if a cut falls inside one, that node fetches the epoch instead of folding it.
- A run is unpacked and applied on the loop in one piece, and may be at most 1 GiB. [Long runs](23-long-runs.md) are now divided.

## A wrong guess: single changes whenever the tail has them

At first a gap was always served from the tail if it could be, so that no run would straddle a cut. But a depot that is alone for three hours writes
too little to overflow its tail. In the first end-to-end benchmark (5 depots, 2 away, every write played) each returning depot sent 11 to 14 MB for
0.18 MB of net change; at full size that is over 500 MB to every node. The relay's own tests had seeded the backlog straight into the store, and so never saw it.
Now a gap of more than 4,096 changes is closed by a run, and the same benchmark sends 1.4 to 2.0 MB, to four neighbours.
