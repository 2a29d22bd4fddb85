# After a swap of unique values, the sink leaves both rows with the document {} for good, and says nothing

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: SK1; SK3, a change that is refused waits and is logged; and of the emptied rows of a swap, "only a trigger can see that"
[docs/formats/rules-tools.md#constraints-and-triggers].

What a user does: has a unique index on `berth`, and a trigger that lets an update through only for an open booking
(IF OLD.doc ->> 'status' = 'open' THEN RETURN NEW; END IF; RETURN NULL). Two open bookings swap berths.

Expected: the rows are swapped, or the changes wait.
Got: both rows hold {}, which no document ever did. Nothing waits, nothing is logged, and the exit code is 0.

With --control there is no trigger.

## The cause

internal/cli/sink/swap.go, writeTogether empties the rows, and takes the second write for made if it gives no error.
writeRows does not count the rows that it changed, as in sink-deletes-live-rows-that-a-trigger-left-alone.

## The fix

A swap is undone, and its changes wait, if any row is still empty at its end.

## The test

`TestASwapThatATriggerSkipsLeavesNoRowEmpty`, in `e2e`.
`lab/bugs/testdata/sink-leaves-swapped-rows-empty` stages it on real nodes.
