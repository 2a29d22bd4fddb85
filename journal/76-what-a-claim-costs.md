# What a claim costs

**Status:** in use since 2027-01-05. It changes how the merge of [entry 65](65-the-merge.md) is computed, and none of its answers. The earlier code is at `52d3de2`. [Entry 104](104-a-backlog-of-claims.md) goes on from here.

**Summary:** when depots competed for the same keys at the full rate, the new merge gave right answers but could not keep up. We had blamed the garbage collector and the fold's low priority.
The larger cause was that every read of a contested key did work in the square of that key's history. That is now linear, and undecided claims are kept where the collector need not look.
A swarm at full size now converges in 44 s after depots return with a thirtieth of three hours' bookings. With a fifth of them, or after an even split, it still misses its targets by far. No run gave a wrong answer.

## The problem

In the `contend` workload, depots book *berths*, which are about 100,000 keys that they all share. The swarm makes 3,000 conditional writes, or *claims*, a second, and each node must judge all of them on one core.
A depot that is cut off goes on booking. When it returns, many of its claims lose, and each loser stays in its key's quarantine.

On 30 two-core VMs, 29 nodes had not converged after 240 s, and a compaction took 190 s (one run, on a commit before `52d3de2`). The collector used 35% of the processor.
So we expected the cure to be fewer pointers, a higher priority for the fold, and earlier compaction.

A profile of a smaller run showed something else. Half of a node's time went to its clients' scans of 16 keys, at about a millisecond each. Everything else starved behind them.

## The causes, and what changed

| Cause | Now |
|---|---|
| For each lost claim on a key, a read looked through all of the key's entries: once to see if it was a retry, and once more to find its reason | A document's transactions are numbered as it is read, and both questions are answered from that table |
| A read laid out the values of every quarantine entry and made an id for each. The HTTP server then dropped all but 20 | It counts the entries, and names the first 20 |
| A page of the quarantine resolved the key again for each entry | It does so once |
| Each verdict was looked up in a tree with an item for every loser, several times for each claim | Verdicts take two bits each, in pages by writer, and a read looks each up once |
| A short scan grew its buffers from nothing, decoded a document past its end, and sorted up to 512 unrelated keys | It keeps its buffers, and knows where it ends |
| A claim that had fallen with an earlier one was judged again whenever its key changed hands | It *sleeps* under that earlier claim, and is woken only if that one's verdict changes |
| Each undecided claim was several objects with pointers | Claims lie in large pages with no pointers, and with numbers in place of their keys and writers |
| A fold copied all the claims' records into a list before it judged them | It judges them from the pages |
| The claims that arrived while a node prepared for a new epoch were judged by the first reader after the swap, who held up all the others | They are judged just before the swap |
| Judging many claims at once read their keys from the snapshot in no order, and so decompressed a block for nearly every key | It reads them in key order |

## Measured

`BenchmarkClaims` in `internal/storage/store` follows one depot on a twentieth of the keys. Five others return to it with 73,000 claims. These are medians of three runs, side by side on a busy machine.

| | Before | Now |
|---|---|---|
| Scanning 16 keys, before the return | 160 µs | 90 µs |
| Taking in a claim of the backlog | 39 µs | 25 µs |
| Scanning 16 keys, after the return | 3,600 µs | 930 µs |
| A conditional write, after the return | 820 µs | 340 µs |
| Folding, for each claim | 35 µs | 16 µs |
| Scanning 16 keys, after that fold | 1,900 µs | 560 µs |
| The next fold, in which little has changed | 1.3 s | 0.6 s |

`BenchmarkReplayAfterASplit` in `internal/crdt` measures memory. An undecided claim on two keys took 273 bytes, of which the collector had to look through 141. It now takes 190, and the collector looks through 3.

Whole rejoins ran at full size on 18 two-core VMs with injected delay and loss, one core for each node, and one run each. The heal came 59 minutes into an epoch.
`--bookings-every 30` makes one in thirty of the bookings during the outage. The load during the return is always at the full rate.

    tideline-lab bench rejoin --workload contend --scale 1 --depots 18 --age 0 --seed 7 --bookings-every 30

| | Target | A third return | The same, with one booking in five | An even split, then flapping links |
|---|---|---|---|---|
| Commit | | `2684c45` | `7450ae9` | `a7e2cde` |
| Seconds to converge | 60 | **44** | over 300 | 124 |
| Write to visible among those that stayed, p99, s | 5 | **4.3** | 256 | 29 |
| Reads and writes, p99.9, ms | 50 | 173 and 195 | 3,881 and 524 | 57 and 151 |
| Peak memory, MiB | 1,280 | **916** | 1,953 | 1,457 |
| Wrong answers | none | **none** | **none** | **none** |
| Scans refused with 503 | none | **none** | 16,000 | **none** |

Writes on those VMs took 91 ms at p99.9 even on nodes that were cut off and a third busy, so part of that miss is not the return's.

The second run is the benchmark's default, and brings back about two million claims. It began badly: the played hours had left a compaction unfinished, and it was committed just after the heal.
The nodes then spent about a minute judging their overlays against it, and stayed 95% busy until the load stopped. They converged 106 s after that.
Commit `a7e2cde` answers that first minute. We did not repeat the run, and have not measured that commit alone.

On one shared machine we ran six nodes with 30% of the keys, still at the full rate. Each node then makes the scans and writes of a hundred depots, on keys that are three times as crowded.

    tideline-lab bench rejoin --workload contend --scale 0.3 --link-scale 1 --rate 3000 --age 0 --bookings-every 30 --seed 1

| | Seconds to converge | A compaction under load, s | Peak memory, MiB | Scans refused with 503 |
|---|---|---|---|---|
| Before (`52d3de2`) | 148 | 114 | 1,367 | 416,000 |
| With the first two commits (`df5d6bf`) | 78 | 27 | 771 | 61,000 |
| With all but the last (`c6e7e6c`), while the machine was much busier | 116 | 60 | 812 | 120,000 |

So that form is still overloaded: its nodes are about 80% busy before anyone returns. None of those runs gave a wrong answer.

With a tenth of the keys and a third of the rate, the audit found no broken rule after `split,flap` (34 s), `together,kill` (13 s) or `staggered,flap,kill` (22 s).

## The options that were not taken

None of these was built, so the figures are estimates from profiles.

| Option | Why not |
|---|---|
| Cache each contested key without its history, so that a read pays only for what is new | A scan would still have to decompress the overlay to find its keys, so it would gain at most threefold. A write must see each depot's last loser, so with hundreds of depots it would gain nothing. And every swap would empty the cache at the busiest moment |
| Move final quarantine entries out of their documents | It changes the snapshot's format and the rules for retries, and does not help while the backlog is still in the overlay |
| Stop judging a key's later claims at the first that holds the whole key | Of 141,000 judgements in the benchmark, only 49,000 left a standing claim as it was. It would save about 4% of a return |
| Run the fold at the clients' priority, or compact at 100,000 claims | At the real rate a fold of 200,000 claims takes 14 to 17 s under load, and the next is due after 67 s. Every fold also rereads the whole quarantine, so more folds cost more |

## What is left

- **A read is still linear in its key's history,** at about 0.2 µs for each entry, and a claim leaves three or four entries. An epoch drops those of claims that stood and were released. Those of lost claims stay until an operator discards them.
- **A fold rereads every document that has a quarantine entry,** and judges its claims from nothing, in memory of its own. It cannot borrow the node's verdicts, because its cut may leave out a claim that they rest on.
- **A claim names the last loser of each depot on its key,** until an epoch holds those losers. After 200 depots return, that could be 200 names for each key. We have measured no swarm with more than nine returning depots on this workload.
- **A large return is bound by the processor.** Each node must unpack, judge, store and pass on every returning claim, beside a live load that takes over half of its core.
- **Live changes can starve behind a backlog.** Once a node is some 4,000 changes behind a writer, it asks for a *run*, which is that writer's net changes in one piece. In the second run above, the lag then grew by a second each second.
  We suspect that such small runs queue behind the backlog's large ones, but have not shown it. With 18 nodes a writer makes that many changes in about ten seconds; one of 600 depots would take minutes.
- **A node applies a run in one step, on the loop that also carries live changes.** A large one holds those up, for long enough that a busy node has briefly called itself offline.
