# Concurrent discards

**Status:** replaced by [entry 65](65-the-merge.md). One case like the last section's remains, and is in [the promises](../docs/promises.md#merging).

**Summary:** increments that an operator had discarded could return to the quarantine, if two depots discarded different parts of one counter at the same time. The cure was for a discard to record how large the counter's pooled sum was when it looked.
That left one rarer case, in which some increments are listed again but never counted twice.

**Background.** The first merge kept one running total, a *tally*, for each writer of a counter. A fold added old tallies into one sum, the *pool*, and forgot whose they were. When a delete races increments,
each tally and the pool become separate quarantine entries. A discard recorded what it took as a *reading*. Of two readings of the pool, the larger was used, since they might overlap.

2027-01-04

The [outside check](41-returns-seen-from-outside.md) failed on seed 63751908. Depot A discarded a counter's pool, while depot B discarded one writer's tally of 530. Then an epoch that had been proposed earlier, and that did not hold the delete,
added the 530 into the pool. Now both discards seemed to describe the pool, so only the larger counted, and the 530 came back. All figures here are from a shared machine.

Reading the code showed a second way, which needs no late epoch. In a deleted document, a fold added a discarded tally to the pool, and noted that so much of the pool had been taken. A concurrent discard of the pool then replaced that note with its own.

[Entry 31](31-corners.md#concurrent-sets) had accepted such inexactness for concurrent sets, since being exact takes a bit for every writer. We had not noticed that discards paid the same price, although they never overlap and are few.

## The cure

The options were weighed on paper, and only the last was built.

| Option | |
|---|---|
| Call a discard void when a retry would be | An operator is told 200, and the entry comes back |
| Add up discards' readings | A later epoch's pool may contain the tally. It would be taken twice, at the cost of increments that nobody saw |
| Keep the discards' own entries through folds | They are conditional, so every fold would judge them again, without the retries and claims that it had forgotten |
| **A discard records the pool's size** | Chosen. A pool only grows, so the tally that a discard names lies outside every pool up to that size |

Two more things make the answer independent of where the folds fall. A fold keeps what discards took, one entry for each size of pool. And a deleted document pools no more tallies: it keeps them apart while its pool is in quarantine.
That also did away with a special case for the pool's timestamp, which [entry 41](41-returns-seen-from-outside.md) had needed. A counter whose document stands, and that nobody has discarded from, is stored in as many bytes as before.

## The tests

Our reference model had pooling switched off, and the test of [entry 31](31-corners.md), in which each increment is a digit of its own, asked only that nothing be lost or doubled. Neither asked that a discarded increment stay gone. Two new tests do, and know only which digits each discard listed.

| | Before | After |
|---|---|---|
| `TestDiscardsAgainstModel`, after every step | failed at seed 5 | 10,000 histories passed |
| `TestDiscardedIncrementsStayGone`, in any order and with orphans | failed at seed 68 | 30,000 |
| The five older tests of random histories that they stand beside | | 77,000 |
| The simulator | | 3,000 |

We then broke the cure in six ways. Five were caught. The sixth let a reading that a discard only repeats come into force by being pooled, and now has a story.

## What remains

Let a writer's entry be discarded on epoch 5, and the pool on epoch 6 by a depot that has not heard of that. If epoch 7 too lacks the delete and pools, nothing says whether the tally went in before or after the pool was read.
The larger reading is used, and the rest is listed again, once. A delete on epoch 5 that the second depot has not heard of does the same. In 5,000 histories made to provoke it, the conditions were met in 293, and something came back in 2. A story pins it.

The outside check cannot reach this. It discards once every node is on one epoch and has the delete. A proposer folds its own clock, so only the very next epoch can have been proposed without the delete.
