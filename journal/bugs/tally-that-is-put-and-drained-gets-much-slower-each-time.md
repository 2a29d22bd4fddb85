# A counter that is put, incremented and deleted with If-Match takes ten to twenty times as long by its hundredth round, and that grows with the square

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: only plain use at one node, with no fault and no rival.
Promise: D20 and Z7. The open bug lost-claims-and-claimed-members-slow-a-document has other triggers, thousands of rounds and 0.1 ms more a round.

Expected: each round costs the same, as in f4a07a2b and just before that commit.
Got: 9, 35, 85 and 177 ms of processor time a round, over four runs of 25 rounds.

With --control the delete has no condition.

## The cause

a put now goes through every incarnation that is deleted for now (writeToHidden, internal/crdt/write_hidden.go), since it "leaves nothing for
the next to do". A profile has half the time in mayReturn and isRemovedForGood, from there and from dropIncarnations. By reading, the put's own
resetAgain leaves a plain Reset that mayReturn counts, so each put writes to all the old incarnations again. Memory went from 43 to 136 MB by round 125.

## The fix

The Reset that an edit leaves in a hidden document no longer counts as something to replace (`State.isAnOldSet`). So each hidden counter is written to once.

## The test

`TestAPutDoesNotReplaceAHiddenCounterTwice` in `internal/crdt`. `lab/bugs/testdata/tally-that-is-put-and-drained-gets-much-slower-each-time` stages it on real nodes.
