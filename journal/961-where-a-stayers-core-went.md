# Where a stayer's core went

2027-01-10

**Status:** measured at `525868cd`, in one run of `scatter` on 600 nodes, which has no audit. **The changes below have not been run at that size,** so it is not shown that they end the regression.

**Summary:** two new mechanisms lost on 600 nodes. Searching the tail took about two thirds of a stayer's rebuild, to save 8 MB of 53. Putting off live changes filled the inbox in half a minute, and freed nothing after that.
The tail is now used only up to 64 writers, and strain is off.

## The problem

A *stayer* is a node that was not cut off.

| Seconds: half, 90%, last | [`879aa572`](790-shared-keys-and-claims-on-600-nodes.md) | `525868cd` |
|---|---|---|
| The shards are joined, after the heal | 51.9 | 43.5 |
| Returners have the candidate | 87, 94, 114 (45.5 MB) | 77, 90, 108 (53.4 MB) |
| Stayers have it | 93, 109, 183 (45 MB) | **123, 175, 268** (45.3 MB) |
| It is committed | 103 | 113 |
| Every node has everything | 106, 108, 186 | **118, 172, 269** |

A stayer's fetch took 79 s at the median, and a returner's 33. After the return **the swarm never became current again,** and writes waited for minutes.

## The evidence

One stayer was profiled throughout. Its fetch took 62 s, from 44 to 106 s after the heal. These are seconds of processor, in profiles of 20 s.

| From second | 21 | 42 | 63 | 84 | 105 | 126 | 147 | 357 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| all | 16.5 | 16.6 | 18.9 | 19.1 | 18.6 | 18.6 | 18.2 | 18.3 |
| rebuilding | | 2.4 | 6.6 | 8.5 | | | | |
| … **of that, searching the tail** | | **1.6** | **4.0** | **5.1** | | | | |
| looking ahead to the swap | | 2.6 | 3.1 | 0.1 | | | | |
| making differences | 1.2 | 0.3 | 0.1 | 0.1 | | | | |
| the loop | 5.6 | 5.2 | 4.1 | 4.8 | 6.2 | 5.3 | 4.8 | 4.5 |
| … **of that, taking live changes** | 2.4 | 2.2 | **0.5** | **2.0** | 3.5 | 1.6 | 1.5 | 0.6 |
| packing runs for neighbours | | | | 0.2 | 2.3 | 4.0 | 3.8 | 1.6 |
| taking in runs | | | 0.1 | 0.2 | 1.9 | 2.2 | 1.7 | 1.2 |
| clients | 3.2 | 3.6 | 3.2 | 3.1 | 3.2 | 3.2 | 4.7 | 7.5 |

There are also 131 profiles of 95 late stayers, each wholly within its fetch, begun from 114 to 147 s. In those the rebuild had 25% of the samples, the loop 39% and clients 20%.

- **The search was 10.6 s of that node's 17.6 of rebuilding,** and 66% at the late ones. [The rig](831-differences-that-use-the-tail.md) had shown 2 s. Three quarters of it was reading runs that are kept in place, which is begun afresh for each range.
- **The guard did not act.** A node with 1.5 s of pieces waiting should take full ones. Yet the 50 stayers with most lean ranges (964 at the median) took 128 s, and the 50 with fewest (662) took 66. We have not found why.
- **Putting off is a loan.** That node began at 60 s, and saved under 2 s of processor. By its next profile its inbox of 16 MiB was full, and each batch that came pushed one out. At the late nodes 98% of live changes were taken in that way.
- **Every node took the loan.** Of the 400 stayers, 399 put changes off after the heal, and all had done so before it. The rule was made for a slow node among ordinary ones. When all let their subscribers go, there is no better source, and a third of this node's core then went to runs.
- **The look-ahead** took 5.8 s, and had 11% of a core at `879aa572` too. **Senders** spent little on lean pieces. The 85 stayers that finished a shard after the join took 85 s, and the others 78, so **confirmation** is not the cause.

## What changed

| | Why |
|---|---|
| A fetch does without the tail if the epoch's cut has over 64 writers (`maxTailWriters`) | A small swarm keeps the bytes that it saves. The bound is not measured: it lies between the 15 that worked and the 600 that lost, and above the simulator's usual swarms |
| No real node counts as strained (`relay.Config.HeedsStrain`) | Its gain [was never established](851-catching-up-comes-first.md). The raised price and the refusal to pack go with it. The simulator's slow nodes keep it |

Both go back to what `879aa572` did. A stayer will fetch 8 MB more, which is about 3 s of all the uplinks. Twelve histories, of seeds 1 to 12, tell the same story byte for byte before and after.
We did not tune either instead, since no run could have checked it.

## What is not shown

- **How much each change gains.** By the table, that node's rebuild would fall from 17.6 s of processor to 7 and the decoding of the values. We did not time it.
- **That strain caused the collapse.** It fits, but some nodes were already falling behind before they put anything off.
- **What keeps a collapse going is untouched: a swarm that lags everywhere at once did not recover.** That is an open fault, which has no reproduction yet, and so no entry among the bugs. Packing runs took up to a fifth of that node's time.
  Clients' share rose with the lag, from 17% to about 40% after six minutes, and over two fifths of that was reading kept runs. Since `879aa572` more runs are kept in place, and their tables are merged later ([journal 851](851-catching-up-comes-first.md)). That makes them cheap to take in. What it costs reads was not measured. If the next run collapses too, look there first.

## What to build next

The aim is a few seconds of processor for a stayer's fetch, where it took 23 with the look-ahead.

1. **Put kept runs in the rig's tail, and measure again.** Count a stayer's processor beside live load.
2. **Read the tail once, in order of key, for both the guesses and the look-ahead.** They took 16 s between them. One pass could write each range's values to a file, in the 40 s before the join. Only then raise the bound.
3. **Rebuild less.** The other 7 s are mostly copying the parent's unchanged cells into new blocks. A node could verify the difference and vote, and rewrite afterwards. That needs a hash of the difference that the folders vouch for.
4. **Reproduce the collapse** on a few dozen nodes, by holding back all their live changes for a minute under load.
5. **Make strain relative:** only a node that is much slower than its neighbours, and never for longer than its inbox holds.
