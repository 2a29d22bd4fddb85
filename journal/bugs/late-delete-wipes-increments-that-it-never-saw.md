# A delete that arrives after its document has lapsed takes increments that it never saw off the list, so they are nowhere

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of kept values and of the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, a counter that was set in a document with a ttl, and an epoch.
Promise: B1 and D2, a write shows, is overwritten by one that had seen it, or is listed; K7.

Expected: depot1's +5, which raced the delete, stays listed (as 15 or as 5). Got: no list and no quarantine has anything.

With --control there is no delete.

## The cause

97a9db79. crdt.byWriter files others' increments under the dot of the set beneath them, and lapsed.Retracted
drops the whole entry if the delete had seen that dot.

## The fix

An entry to whose counters other writers have added is marked when it lapses (`State.isPooled`), and no retraction hides it. Increments whose writer an epoch has forgotten count as others'. No hash changes.
Such an entry stays listed even if the delete had seen it all, so a retry by filter can bring that document back. Entries that an older build listed have no mark, so a late delete can still hide those.
It costs a fold one pass over an expired document for each entry that has a counter, which was not timed.

## The test

`TestALateDeleteLeavesListedTheIncrementsThatItNeverSaw` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/late-delete-wipes-increments-that-it-never-saw` stages it on real nodes.
