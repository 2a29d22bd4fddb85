# Three corners that gave wrong answers

2027-01-04

[The promises](../docs/promises.md) listed three limits that were really wrong answers. Two are gone, and the third cannot be removed. The machine was shared throughout.

## A retried increment that counted twice

[Entry 26](26-orphans.md) knew of one case. We first wrote a test that makes each increment a digit of its own in base 4, so that a total says how often each counts.
It failed 9 of 3,000 histories. Reading the code gave five ways to count twice, of which only two involve an orphan:

| | Showed | Should show |
|---|---|---|
| Two depots retry different writers' orphans, which the swarm has pooled | 12 | 11 |
| An orphan is retried and pooled, and a late set saw other increments | 2 | 1 |
| Two depots retry after a delete, and the swarm pools before it hears of that | 11, and 1 in quarantine | 11 in all |
| A losing creation is retried, and an epoch has made it final | 6, and 6 in quarantine | 6 |
| A retry's copy is itself retried, and the first retry proves a repeat | 14 | 7 |

The model made the same mistake as the code in the fourth, so it passed. All have one cause: a retry copies increments and takes the originals, and the
copy counted even when the taking failed. The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Add up retries' readings of the pool, as they are disjoint | A set may have taken the same increments. They would be subtracted twice, at the cost of others |
| Write a negative tally in place of a Take | Likewise, and with no pool at all |
| Void an orphan's retry whenever its birth comes | A set that saw the copy would miss the original, in the commonest case. It cures only two of the five |
| **Keep retries and the pool apart** | Chosen. No fold pools what a retry has copied, and a retry whose increments are no longer where it found them is void |

A void retry was a known thing already: it is what a repeat is. The costs are that a retried tally stays while its document does, and that a depot which
was away for three epochs may have to retry again. A discard that follows a retry now joins its chain, or it would take the increments that a void retry had left.
The new test passed 48,000 histories, and the corrected model 54,000.

## Concurrent sets

*Setting a counter takes away only the increments that it saw.* That holds. The converse, that it takes all of them, cannot be had in bounded space.

Let n writers each add 1. One depot sets the counter having seen a subset A, and an epoch holds all that. Another depot, which may be away for any time, sets
it having seen only writer i. The right answer is then n − |A| if i is in A, and one less if not. So from the snapshot alone one can read off A, a writer at a time:
**it needs n bits for that one counter.** The cut is no help, as it is the same for every A. And n has no bound, since every start draws a new writer.

Waiting to pool until every member has been heard from would be exact, but one dead depot would then pile up tallies at
[320,000 an hour](02-merge.md#counters). The limit stays: such increments remain counted, once.

## A full gate

At 128 MiB everything passed. It could fill in two ways: with changes that merely queue behind one that waits, and with runs that need one another.

Runs that need one another must show in one step, so we measured that step: 200 runs, one core, a disk in memory, and the collector at 20%.

| Rows | Fields | Time | Peak memory |
|---|---|---|---|
| 128 MiB | 2.0 million | 2.9 s | 0.7 GiB |
| 256 MiB | 4.0 million | 5.2 s | 1.3 GiB |
| 384 MiB | 5.9 million | 7.9 s | 2.1 GiB |

| Option | Why not |
|---|---|
| Keep what waits packed, or on disk | These rows packed 13 times, but the peak is in the step, when all are unpacked. It would only put off the other way of filling |
| Refuse spans when full | The relay then stops asking for everything, the missing change too |
| Fetch whatever any waiting span needs | In a busy swarm each new span brings new needs, so that is everything |
| **From 64 MiB, fetch only what the first span of each line needs; overflow at 320 MiB** | Chosen. Queues stay with the neighbours, and the bound is what a 4 GiB node can show |

A crowded node never catches up, and the gate's clock stands still until it does. So the clock also runs while nothing that it awaits is on offer; without that, a lost
change stopped the swarm for good. Runs that need one another beyond 320 MiB still overflow. To show those in one step, the overlay would have to take rows unseen.

The simulator now also plays histories with room for a few spans, which make gates crowd, overflow and give up. A thousand passed.
