# A superseded value that two depots retry is two writes: it comes back after a client has removed it, or beats its replacement

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q6 (docs/formats/rules-merge.md#retries): "Two retries of one entry are the same write: what replaces, removes or deletes
the values of one takes those of the other." docs/runbooks/quarantine.md: "whatever a client then does to it at one holds at both".

What a user does: a value is on its depot's superseded list. While that depot is cut off, an operator retries it by id at another
depot, and a client there then removes the field. The cut-off depot's operator retries the same id. The link returns.

Expected: the field stays removed, as it does for an entry of the quarantine.
Got: the removed value shows on every node, final.

With --control the second retry is left out.

## The cause

Lists.Restore (internal/daemon/lists/operator.go, restore.go) makes an ordinary patch, with nothing that ties it to the
entry. lapsed-counter-retried-twice-counts-twice has the same root in another list.

## The fix

Two retries of a superseded value are twins now, as those of a quarantine entry are: see [journal 370](../370-one-retry.md).

## The test

`TestAKeptValueThatIsRetriedTwiceTakesEffectOnce` in `internal/crdt` has this case.
`lab/bugs/testdata/superseded-value-retried-twice-comes-back-after-its-removal` stages it on real nodes.
