# The retry of a lost batch that removed a counter wipes increments which that batch had never seen

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an outage in which such a batch loses, and its retry.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

A cut-off depot removed a tally, and then set it to 5000. Both batches lost, and another depot added 256. After a retry by filter it read 5000, and the 256 were in no list.

## The cause

Only the copy of a lost integer took just what its original had seen. That of a removal or a text took every increment that was there.

## The fix

From format 11 the rule is in `editor.reset`, and so holds for whatever a lost claim had put in the counter's place, or in that of an object around it. A removal's note now says where it lay and what it saw. Beside a text, the increments are a conflict.

## What it cost

That note has a sighting, as a set's does: about 34 bytes with 600 writers, and a reading for each open total.

## The test

`TestTheRetryOfALostRemovalTakesJustTheIncrementsThatItHadSeen`, in `internal/crdt`.
`lab/bugs/testdata/retry-of-a-lost-removal-wipes-increments-that-it-never-saw` stages it on real nodes.
