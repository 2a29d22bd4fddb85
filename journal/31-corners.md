# Three corners that gave wrong answers

**Status:** replaced by [entry 65](65-the-merge.md). It has no gate, a retry is a claim on its quarantine entry, and the contract now defines concurrent sets in a way that needs no bit for each writer.

**Summary:** the documents listed three "limits" that were really wrong answers. A retried increment could count twice, and we fixed that. A full gate let everything through, and we made that much rarer.
Two concurrent sets of a counter could leave some increments counted that one of them had seen, and we proved that no bounded snapshot can avoid it.

**Background.** The first merge kept a running total, a *tally*, for each writer of a counter. A fold added old tallies into one sum, the *pool*, and forgot whose they were. A set, a retry or a discard removed increments by recording a *reading* of
the tallies and the pool that it saw; that record was a *Take*. An *orphan* is a write whose document's creation (its *birth*) is missing ([entry 26](26-orphans.md)). The *gate* held changes back until their causes came ([entry 21](21-holding-back.md)).

2027-01-04

All figures are from a shared machine.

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

Our reference model made the same mistake as the code in the fourth, so its test passed. All five have one cause. A retry does two things: it writes a copy of the quarantined increments, and it takes the originals away.
If the originals had meanwhile gone into the pool, the taking failed, but the copy still counted. The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Add up retries' readings of the pool, as they are disjoint | A set may have taken the same increments. They would be subtracted twice, at the cost of others |
| Write a negative tally in place of a Take | Likewise, and with no pool at all |
| Void an orphan's retry whenever its birth comes | A set that saw the copy would miss the original, in the commonest case. It cures only two of the five |
| **Keep retries and the pool apart** | Chosen. No fold pools what a retry has copied, and a retry whose increments are no longer where it found them is void |

A *void* retry has no effect at all. The merge had those already, since the second of two retries of one entry is void. There were two costs. A retried tally stayed for as long as its document did,
and a depot that had been away for three epochs might have to retry again. A discard that came after a retry also had to stand or fall with it, or it would have taken the increments that a void retry left behind.
The new test passed 48,000 histories, and the corrected model 54,000.

## Concurrent sets

*Setting a counter takes away only the increments that it saw.* That holds. The converse, that it takes all of them, cannot be had in bounded space.

The proof is by counting. Let n writers each add 1. One depot sets the counter having seen a subset A, and an epoch holds all that. Another depot, which may be away for any time, sets
it having seen only writer i. The right answer is then n − |A| if i is in A, and one less if not. So from the snapshot alone one can read off A, a writer at a time:
**it needs n bits for that one counter.** The cut is no help, as it is the same for every A. And n has no bound, since every start draws a new writer.

Waiting to pool until every member has been heard from would be exact, but one dead depot would then pile up tallies at
[320,000 an hour](02-merge.md#counters). The limit stays: such increments remain counted, once.

## A full gate

Once the gate held 128 MiB, it gave up and let everything through, causes or no causes. It could fill in two ways: with changes that merely queue behind one that waits, and with runs that need one another.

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
| **From 64 MiB, fetch only what each writer's first waiting span needs; give up at 320 MiB** | Chosen. Queues stay with the neighbours, and the bound is what a 4 GiB node can show |

The gate's timer stood still while a node was catching up, and a node that has stopped fetching never catches up. So the timer was made to run whenever nothing that the gate awaited was on offer. Without that, a lost
change stopped the swarm for good. Runs that need one another beyond 320 MiB still overflow. To show those in one step, the overlay would have to take rows unseen.

The simulator now also plays histories with room for a few spans, which make gates crowd, overflow and give up. A thousand passed.
