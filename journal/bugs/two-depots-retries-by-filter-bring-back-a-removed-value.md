# If two depots retry by filter at once, a value that a later lost batch had removed comes back

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Two batches must lose, of which the second removes what the first set, and two depots must retry them before they hear of each other's retry. Retry by filter at one depot.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

B set `fee`, and C saw that and removed it. Both batches lost, and each depot retried its own entry while they were cut apart. The fee showed for good, with no conflict and no entry.
Of 400 random chains of up to three lost batches, 59 ended wrong when retried at three depots, and none at one. It is the same at f4a07a2b.

## The cause

`State.outdatedCopies` marks the value's copy as outdated by the removal's note. But [that only makes it lose to a rival](two-bulk-retries-show-the-older-value.md), and a removal leaves none.

## What was tried

A read left out each copy whose latest rival note is a removal's. That mended this case, before and after an epoch, but failed in two others:

- **It lost a value.** A removal was retried, and then a later value, which a third lost batch had overwritten. A copy also counts as outdated for that reason, so the value was in no read and no list. A fold wipes the time of such a note, so it cannot be told from an older one.
- A removed object came back as `{}`, since the note on an object has no time.

A fix needs a note that says whether the removal's original had seen the value, and a rule for the objects around it.

## The test

`lab/bugs/testdata/two-depots-retries-by-filter-bring-back-a-removed-value` stages it on real nodes, and is expected to fail.
