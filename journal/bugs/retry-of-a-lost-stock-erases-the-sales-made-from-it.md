# A stock whose creating batch lost shows as negative, and a retry of it then erases the sales, which are on no list

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, one lost claim and a retry.
Promise: N1, each acknowledged increment counts exactly once, unless it is quarantined; Q8. Q4 ("over what is there") may excuse it, and with --exists f4a07a2b does the same.

A batch takes a berth and puts a stock of 100. Two are sold from it, by an increment. The batch loses its berth, and an operator retries the stock's entries.
Expected: 98, as on f4a07a2b. Got: -2 before the retry, and 100 after it, with nothing listed.

With --control the batch has no rival. With --filter the retry is by filter. With --exists the stock's document is there before.

## The cause

1c90b194. The increment now stands without the set that it was made on (internal/crdt/merge_backing.go), so it has no entry.
The retry is a fresh set, which takes every increment that shows, though the original had not seen this one.

## The fix

An edit backs a provisional creation only if it would mean the same without all that its creator wrote (`State.standsAlone`). Any other loses with it, and is listed. `lab/model` again refuses a document that has lost the deadline which its writers saw.

## What it cost

Such an edit is quarantined, though it had no condition.

## The test

`TestAnEditThatReliesOnItsCreatorsValuesFallsWithThem`, in `internal/crdt`. `lab/bugs/testdata/retry-of-a-lost-stock-erases-the-sales-made-from-it` stages it on real nodes.
