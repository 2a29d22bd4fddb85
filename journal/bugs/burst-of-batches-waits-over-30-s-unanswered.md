# In a burst of large batches, requests wait over 30 s with no answer and no refusal

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It takes one burst that is more than a node can do in 30 s, as on a crowded core. The writes are made in the end.

**Found by:** the check against the promises, in its scenario `overload`. The kind and rank are model-labelled.

## How it showed

With seed 4348013, three nodes and their clients on four shared cores, 403 requests waited over 30 s. One batch got its 200 after 49 s.

## The cause

By reading: a queue of `server/budget` refuses only once more has come than was done for three seconds in a row. One burst never does that.

## The fix

None has been tried. To refuse a request that has waited for 20 s would end it. But the documents say that a request waits for as long as its client does, and the check allows a refusal only in a flood, so both would have to change.

## The test

`lab/bugs/testdata/burst-of-batches-waits-over-30-s-unanswered` shows the wait in the queue alone, and is expected to fail.
