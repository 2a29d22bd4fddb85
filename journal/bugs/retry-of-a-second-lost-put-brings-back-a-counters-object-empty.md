# The retry of a lost put on a version brings back, empty, an object with a counter that an earlier lost claim had removed

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** One claim must remove an object that has a counter, a put on that version must leave it out too, and both must lose and be retried. No value is lost.

**Found by:** a model testing retries by filter with random chains of lost batches. The kind and rank are model-labelled.

## The cause

By reading, `editor.removeFields` removes a counter again while its removal is provisional, even in a put that falls with that removal. The put's entry then lists the removal of the member, and not of its object. Its retry makes the object, as any patch of a member does.

## What was tried

Nothing. Such a put could pass over the counter, as it does over other members (`State.isRemovedForNow`).

## The test

`lab/bugs/testdata/retry-of-a-second-lost-put-brings-back-a-counters-object-empty` is expected to fail.
