# A partial leaf still silently loses half of a put if its upstream wrote that field again before it was lost

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** A cut-off upstream must write a field, the leaf put the document with that value, and the upstream write the field again and then be lost. By the code, it is the same if the document has a deadline, and the leaf patches it after the put.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: B1, B7, L1 and L3. The upstream gave Ada's berth to Bea. The leaf put {"ship": "Bea", "state": "moored"} with two copies. The upstream wrote Cora, and was lost.
Every node then showed {"ship": "Ada", "state": "moored"}, with nothing listed. So it is with a counter.

## The cause

[The first fix](partial-leaf-loses-half-of-its-put-with-its-upstream.md) goes by rows, and a writer's later row takes the slot of its earlier one. Cora's replaces Bea's, and is later than the put. A patch's Touch replaces the put's.

## What was tried

To count every Touch [kept leaves offline that had put nothing](patch-of-a-hold-keeps-a-partial-leaf-offline-while-its-old-upstream-is-away.md), and was taken back. To count every later row would do the same to a leaf whose upstream only edited after its put, so that was not built.

## The fix

In format 11 the put's Touch names the changes that it left alone, and a later Touch in its slot goes on naming them. The leaf waits for, or lists, whatever those writers have in the document. No merge reads the names, and a fold drops them.

It lists the writer's last value, Cora, and not the put's. To list Bea, or to cure formats 8 and 9, the leaf would have to keep those values in its own log.
While the upstream is away, depots still show only what the put changed. To show it whole there, the leaf would have to write those values as its own, [which failed](partial-leaf-loses-half-of-its-put-with-its-upstream.md#what-failed).

## The cost

One dot in the Touch for each writer whose unfolded value the put left alone, so at most one for each field, however many writers the swarm has. Such a put resolves its document once more. A depot's writes are unchanged. These are counted, not timed.

## The test

`TestAPartialLeafsPutIsNotLostBehindLaterRows` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again` stages it on real nodes.
