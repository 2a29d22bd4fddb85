# A counter lapses without an increment that it showed, if two depots had retried its set

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** Two depots that are apart must retry a set, one of them after an increment, and the document must expire.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

Every depot read 1007 until the deadline. The lapsed lists then had 1000 twice, and the 7 was nowhere.

## The cause

A read goes by the first of two twins. What lapsed went by the later, which had seen the increment.

## The fix

Of twins that expire together only the first is handed out, and the counter goes by that one. No hash changes. A document with no retries pays one look at an empty map for each value that lapses.

## The test

`TestACounterLapsesAsItShowedThoughTwoDepotsRetriedItsSet`, in `internal/crdt`.
`lab/bugs/testdata/counter-lapses-without-an-increment-if-two-depots-retried-its-set` stages it on real nodes.
