# When a zone moves, a lapsed value that was discarded is listed again, and one that was listed is listed twice

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A lapsed value of a zone that was discarded some seconds before a move is listed again under the new home; others are listed under both homes.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q5 (docs/api.md#writes-that-lost): a discard takes the entry off the list "at every depot", for good. K7 and H9 for the lapsed list.

What a user does: a hold in a zone expires. The operator discards its lapsed entry, and within some seconds moves the zone.
Expected: it is in no list.
Got: it is listed again, under the new home, where a retry by filter would write it back. The control leaves the move out.
Entries that were not discarded are then under both homes, and to settle one leaves the other.

## The cause

an expired value waits under a key of the swarm's own for about 10 s after it is listed (internal/replica/home/lapsed.go, tendLapsed). A discard
marks it only in the old home's list. The new home's listLapsed then adds all that waits in the zone to its own list, whoever expired it.

Shown in 3 runs of 3.

## The fix

Whoever holds the zone adds each value to the list of the depot that expired it. A list has a value once, however often it is added, and keeps its mark.

## The test

`TestAMoveLeavesLapsedValuesWithTheHomeThatExpiredThem` in `lab/zonesim`.
`lab/bugs/testdata/discarded-lapsed-value-returns-after-a-move` stages it on real nodes.
