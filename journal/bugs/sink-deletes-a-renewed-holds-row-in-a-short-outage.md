# In an outage of a few seconds, the sink still deletes the row of a hold that is being renewed, and so the user's own columns

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: SK2 (docs/changes.md#a-table-in-sql), "The sink never deletes the row of a document that exists, so your columns keep their values."

A hold of 5 s is renewed at another depot, 1.5 s before its end. The sink's depot has just lost its link, for 2 s.
Expected: the row keeps its note. Got: the row is deleted, and comes back without it.

With --control the link stays up.

## The cause

a2181265 holds back only the deletes on a page that is marked stale (internal/cli/sink/sql.go, apply). A node takes 4 to 12 s
to notice a silent link, and a deadline that falls in that time is told as a delete on a fresh page. The fix is incomplete.

## The fix

The rule is turned round. The feed marks a delete `for_good` if no news can undo it, on any page, and only such a delete removes a row at once.
Any other waits until the node calls itself current at least 45 s later: 28 s to notice a cut, and 15 s of allowed lag. The sink times that on its steady clock.

So do the rows that a new pass did not meet: a sink that was pointed at a depot just after its link failed deleted those too.

It costs 45 s more of life for the row of each document that expires or is deleted by a claim, and `--once` waits for that. The test of `examples/dock` waits three times, and took 164 s on a busy machine, so its limit of four minutes has grown by those 135 s.

Two other ways were thought through. To save the owner's columns, and put them back, would give an old booking's note to a new one with the same key, and would not undo a cascade.
To ask a majority for a fresh proof would shorten the wait to a round trip, but needs a new request, which older nodes lack.

A renewal that is made at a depot which is itself cut off for longer [can still bring a document back after its row has gone](sink-deletes-a-hold-that-a-cut-off-depot-renewed.md). Every current node showed no document in that time.

## The test

`TestARowOutlastsADeleteThatMayBeUndone`, in `internal/cli/sink`, on a simulated clock.
`lab/bugs/testdata/sink-deletes-a-renewed-holds-row-in-a-short-outage` stages it on real nodes.
