# Why the difference was twice the rig's

**Status:** found and mended.

**Summary:** 600 real nodes fetched 47.9 MB where the rig gave 23.6. About half of the excess was the benchmark's: hours played in seconds made conflicts that real time does not.
The other half was the product's: running totals that were never closed, or closed too late for the cut. With both mended, 600 nodes fetch 18.0 MB (at `be7a5cec`).

## How we found it

We kept one node's snapshots from [the run on 72 depots](184-six-hundred-nodes-again.md#what-was-left), and counted the entries of the difference by kind, writer and document. It shows on four cores too, in a minute:

    tideline-lab bench rejoin --depots 24 --scale 0.008 --link-scale 1 --moment 0.5 --seed 11 --margin 3s --unpinned

1. **Twelve documents in a hundred held conflicts,** and those had 73% of the entries that travelled in records. One edit in a hundred goes to another depot's document, which sounds like few. But a depot's own edits mostly replace one another, so those are much of an hour's net effect.
   Sent within seconds, they all raced. The benchmark left out replaced values only for `scatter`.
2. **70,000 counters held 160,000 totals of writers that had ended.** The benchmark restarts every node after half a day of increments, and [nobody closed those](bugs/restarts-leave-totals-in-counters.md). Each went again with every change of its counter. Neither of our two guesses was this.
3. **Most writers' Close missed the cut.** A writer closes as it hears of the ballot, and the leader cut as soon as a majority had promised. Promises travel faster than live changes.

## What changed

- The benchmark sends a value only if no depot in touch replaced it at least 2 s later, which is the lag at p99 on 600 nodes. A depot that is alone still sends all of its own. So does every depot after the last epoch, and the runs are as large as before.
- A node closes its totals as it stops.
- The leader of over 20 voters holds back its cut, for 3.2 s at 100 or more. A wait for every size broke the test that 20 voters commit within 700 ms. Of 15 simulated depots at most two missed the cut with no wait. On 24 real ones that shared four cores, a third or more still did.
- After its restart, the benchmark waits for equal clocks. Without that the closing changes came an epoch late, and the difference changed the records of 8% of the documents, not 1%.

| MB at full size, from one run each of 24 depots | The product as it was | Mended |
|---|--:|--:|
| the benchmark as it was | 35.4 | 28.4 |
| mended | 26.5 | **20.2** |

The two mixed runs had drafts of the changes: no race at all was kept, and the leader waited 0.7 s. Drafts of both gave 19.8.

## Is the benchmark now too kind?

Twelve depots of the real size made two minutes of `freight` on `leo` links, and then an epoch. That is each depot's own 6,000 writes, to about 5,500 documents in all.

| | Documents with two values in a field |
|---|--:|
| in real time, with one depot cut off | 7 |
| played, as before | 282 |
| played, as now | 16 |

So it still has more races than so small a swarm, whose lag is under a second. `TestGroupEffectKeepsEachValueThatNobodyReplacedAndEachCountersSum` holds the rule to a model that makes every write.

## The rig was wrong too

A made-up writer's second value of a field forgot what its first had replaced. That left false conflicts in 3.4% of the documents, and 1.9 MB in the difference. Its causal contexts are now whole, and it has races by the same rule.
It then gave 21.7 MB. That is more than real nodes fetch in the benchmark, which plays a hundred writes to a change. Whole contexts also made its live changes of `freight` 23% larger, and its runs 6%.
