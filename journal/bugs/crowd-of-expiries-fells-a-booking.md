# A booking that was confirmed in time loses whole, if 4,096 other documents expire with its hold

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an outage that outlasts a hold's `ttl` and an epoch, in a swarm where thousands of documents expire.

**Found by:** a model that attacked the fix for a batch whose hold expired later, on real nodes.

## How it showed

A depot that was cut off confirmed a hold. The hold expired along with 5,000 other documents, and the others made an epoch. When the depot returned, its booking was in quarantine.

## The cause

A snapshot kept 4,096 epitaphs of each age, the first in key order, whether or not a verdict could depend on them.

## The fix

From format 10 on, the epitaphs of documents that had claims are counted apart. No number of other documents takes their room, and there is room for 100,000 of each age up to 128 hours. [The other ways to lose an epitaph](late-write-is-listed-once-its-epitaph-has-gone.md) are still open.

## What it cost

A swarm in which that many holds run out keeps up to 800,000 more epitaphs. At the 25 bytes each that were measured before, that is 20 MB in a snapshot and in a long return. Every fold visits them. Not timed.

## The test

`TestNoCrowdTakesTheRoomOfAHoldsEpitaph`, in `internal/crdt`. `lab/bugs/testdata/crowd-of-expiries-fells-a-booking` stages it on real nodes.
