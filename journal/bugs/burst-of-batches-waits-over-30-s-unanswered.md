# In a burst of large batches, requests wait over 30 s with no answer and no refusal

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes one burst that is more than a node can do in 30 s, as on a crowded core. The writes are made in the end.

**Found by:** the check against the promises, in its scenario `overload`. The kind and rank are model-labelled.

## How it showed

With seed 4348013, three nodes and their clients on four shared cores, 403 requests waited over 30 s. One batch got its 200 after 49 s.

## The cause

By reading: a queue of `server/budget` refuses only once more has come than was done for three seconds in a row. One burst never does that.

## The fix

A request that has waited 15 s for its turn is refused, with 503 and `Retry-After`, and nothing of it is written. Redis commands still wait. The price is that a client which would have waited longer must now ask again.
The check from outside allows that refusal in a burst, but only after so long a wait.

## The test

`TestABurstIsAnsweredOrRefusedWithin30s` in `internal/server/budget` fails without the fix.
