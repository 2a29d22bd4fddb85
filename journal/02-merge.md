# Merging without history: lives, tallies and claims

**Status:** replaced by [entry 65](65-the-merge.md). Its central idea survives: a change names the values that it replaces, so it means the same on every epoch. Its counters and claims are gone; commit `d43f095` has them.

**Summary:** this was the first set of rules for merging concurrent writes once history has been thrown away. A counter kept a running total for each writer, which later epochs added together.
A conditional write was judged inside its own document. Both later proved wrong under contention.

**Background.** A *life* is one creation of a document, from its *birth* to its *end*. A value's *marks* name the values that it replaces. A *tally* is one writer's running total for a counter, and a *pool* is a sum of old tallies.
A set's *readings* are the totals that it saw. [The journal's words](words.md) has the rest.

2027-01-04

**The problem.** A write made on epoch 3 must get the same result on every node when it arrives at epoch 9, although the values that it
replaced, and perhaps its document, were forgotten at epoch 4. We started from a 200-line model with marks, lives and one counter. It left
out nested fields, counters that are set or deleted, claims on fields, and retry. These were worked out on paper, so the options below have
counterexamples, not timings. Then the code was held against a second model that keeps every value and increment for ever.

## Counters

| Option | Why not |
|---|---|
| One running total for each writer, for ever | Exact, but it piles up: 1% of writes are visitors', which is about 320,000 new totals an hour |
| One sum; a set records the sum that it saw, and the winning set's is subtracted | Two cut-off depots each add and then set. The loser's own increment survives both sets |
| Forget a removed counter | A late set's reading would be subtracted from a new counter of the same name |
| **A tally for each writer and epoch; folds pool finished ones; a set records its readings** | Chosen |

The price: once tallies are pooled, two concurrent sets can be compared only by how many increments each saw. If each had seen pooled increments
that the other had not, those of the lesser stay counted, once. A depot's own offline increments are never affected, as its tally cannot finish before
its set arrives. A removed counter also leaves its pool, some 30 bytes, until the document is deleted.

Pooling is lazy: only when a fold touches the document anyway. Eager pooling would dirty every busy document again two epochs later.

## Conditional patches

A slot of its own in each field would let a claim win one field and lose another. Making the patch **a life of its own** instead reuses the
one quarantine rule, and it loses whole. What it replaces is *guarded*: void if it loses, so the loser leaves the document as it found it.

Ranking the surviving claims, as for births, has a flaw: A claims at 1, B at 2, and A renews at 3. A's first claim is replaced, so B wins. Playing claims in
rank order fixes that.

## A re-creation that outruns its delete

| Option | Why not |
|---|---|
| The new birth ends every earlier life again | A compare-and-swap loop writes n² entries |
| The new birth hides the old life until the delete comes | A client's own racing write is neither shown nor listed |
| **The new birth waits for the ends that it names** | Chosen. The old life shows a moment longer |

We thought that the only price was a rare torn batch, and meant to document it. That was wrong: see [holding back](21-holding-back.md).

## Retry at two depots

Writing the same values twice is nearly harmless, but increments double. So a retry names the retry that it follows, and of two that follow the same
one only the first counts. The other's discard is void too, so values that only it had seen stay in quarantine. The last retry is remembered for ever, in
about 50 bytes, since the second depot may come back at any time.

## What the model found

| Test and seed | Bug |
|---|---|
| `TestAgainstModel` 429 | A losing creation was discarded and forgotten; a late edit of it was then listed as `deleted`. The verdict is now kept |
| `TestAnyOrder` 386 | **Lost a value.** A writer's beaten string sat behind its own later tally; a quarantine entry shows one value a field. An increment now replaces its writer's beaten values |
| `TestAnyOrder` 518 | That fix uncovered an older integer, and the counter jumped. Increments now join the latest *integer*, not the latest value |
| `TestAgainstModel` 2155 | **Lost increments.** A depot discarded a claim that it saw losing, but an epoch had made it final. The verdict was overruled, and the discard of its counters was not |
| `TestAgainstModel` 9415 | A late verdict on a life that had stood, been deleted and been forgotten turned `deleted` into `lost-claim` |
| `TestAgainstModel` 6241 | The first fix for that also voided a late retry's discard, so retried values were listed again. An epoch now settles the reason alone |

At seeds 987, 1985, 2263, 7283, 8961 and 15705 the model was the one that was wrong. It let a value come back when the claim or retry that had set it aside
lost, although a later write, which held that value too, had overwritten the field, discarded the entry or deleted the document since.

We had guessed that a writer's values could never conflict with each other inside one quarantine entry, and noted it as negligible. It took 386 histories.
