# A write to a zone is answered 200 with "copies": 2 and "final": true, and the loss of one disk then undoes part of it

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. After a cut-off home has restarted, a put to its zone with ?copies=2 gets 200, copies 2, final, though the fields that it left unchanged are on one disk: the answering depot shows the old value, and the loss of that one disk undoes them for good.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D11 (docs/api.md#waiting-for-copies): 200 means that two depots have the write and all that it rests on.
H12 (docs/homes.md#when-the-homes-disk-is-replaced): "Grants that never left the lost disk are gone, which ?copies=2 prevents."
H2 and S1 too (docs/homes.md#writing): after a 200, "this node shows it".

What a user does: a berth in a zone is Ada's. The home is cut off, gives the berth to Bea, and restarts. Its link comes back,
and while its backlog is still on its way a client of another depot puts {"ship": "Bea", "state": "moored"} with ?copies=2.
The home's disk is then lost, and the zone is opened again as the runbook says.
Expected: after a 200 with two copies the berth is Bea's, at that depot at once, and for good. Or else a 202.
Got: 200, "copies": 2, "final": true. The depot that said so shows {"ship": "Ada", "state": "moored"}, which nobody wrote, and that is
what the zone holds once it is open again. Bea's value is in no list. The control does the same with a key outside the zone, which is right.

## The cause

a put leaves out the fields that it does not change, so its receipt must name the changes that wrote those (crdt.State.RestsOn).
internal/storage/store/draft.go, stage.attempt, asks RestsOn about step.edit, and a zone's acts (store/script.go, Script.write; replica/home/edit.go,
edit.acts) have none. So each counts as an empty patch, and the receipt's "change" lacks the earlier writer. Node.AwaitCopies, Homes.Shows and
Tideline-After all go by that.

Shown in 3 runs of 3.

## The fix

A grant waits for the zone's earlier writes ([journal 380](../380-a-zones-grants-show-in-one-order.md)), and a receipt names all that its write waits for. So the copies, `Tideline-After` and a forwarded 200 all cover those.

## The test

`TestAReceiptNamesTheGrantsOfAnEarlierStart` in `lab/zonesim`.
`lab/bugs/testdata/zone-write-with-two-copies-is-lost-with-one-disk` stages it on real nodes.
