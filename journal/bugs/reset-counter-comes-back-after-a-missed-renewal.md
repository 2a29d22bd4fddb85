# Increments that every depot had seen reset count again, if a cut-off depot misses a renewal and sets the counter

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A counter with a ttl that every depot had seen reset from 100 to 0 ends as 101, final, instead of 1, if a cut-off depot misses a renewal, finds it expired and puts it as 0 again.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: N2 (docs/formats/rules-merge.md#values-and-counters): increments "that an earlier set took away stay away, if it
had seen that set". Also M6 and M7 (docs/promises.md#concurrent-writes), and T5, by which the two documents merge.

What a user does: a counter with a ttl, such as a quota, has reached 100 and is set to 0. Every depot shows 0, and an
epoch holds that. One depot is then cut off. The others add 1, which renews the ttl. The cut-off depot finds the document
expired, and starts it afresh with a put of {"used": 0}. Its link returns. No clock is wrong.

Expected: 1, which is the later set and the one increment that it had not seen.
Got: 101 on every node, final after the next epoch. Any earlier history of the counter comes back in the same way.
The old 0 is also listed as a conflict, though the writer had seen it. A removal of the field does the same as the put.

## The cause

a write to a key that seems expired starts a new incarnation, and leaves only a clearing on the old one
(internal/crdt/deadline_clearing.go). editor.reset (write_field.go) records no sighting for the old incarnation's counter.
When the renewal voids the clearing the two merge, and State.seenBySet (counter.go) unites only the Resets of the latest
set itself. That has none in the old incarnation, so State.unseen adds all of its increments, those reset too.

It showed in 3 runs of 3. With --control the cut-off depot makes the same put before the deadline, and the count is 1.

## The fix

From format 10 on, a plain write that clears a document away takes for good the increments that its counters' sets had taken (`editor.keepTaken`).

## What failed on the way

A Reset would have read as the removal of the counter, if the old document came back without the new.

## What it cost

One entry for each such counter.

## The test

`TestACounterStaysResetThoughARenewalWasMissed`, in `internal/crdt`. `lab/bugs/testdata/reset-counter-comes-back-after-a-missed-renewal` stages it on real nodes.
