# A superseded value that was overwritten and discarded is listed again after the upgrade, and a retry by filter writes it back

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A superseded value that lost twice and was discarded on 450e2491 is listed again everywhere once a keeper that was away is upgraded, and a retry by filter writes it over the live value.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K2 (docs/formats/rules-kept.md#what-is-listed-and-for-how-long): a superseded value that has been settled stays settled.
Also U5, and Q5: a discard takes the entry off the list at every depot, for good.

What a user does: on 450e2491, depot0 sets a crane's status to "held" during an outage, and loses to depot1. depot2, which has a copy
of the list, goes out of touch. depot0 sets "held" again, and loses again. An operator discards the entry, and the list is empty.
depot2 is upgraded while it is away, and returns. The other two are upgraded by the runbook.
Expected: the list stays empty. Got: "held" is back in the list at every depot, and under `conflicts` at depot0. A retry
by filter then writes it over the value that shows.

With --control the second losing value differs from the first. Shown in 2 runs of 2.

## The cause

the old list keeps one record for each key, field and value, and a record of leaving also settles every *lower* change of the same writer
(450e2491: docs/formats/superseded.md, and Value.covers), so it does not name those. internal/daemon/oldlist/oldlist.go, list.take, makes tombstones
only for the changes that a record names. The first "held", which depot2 carried over from its copy, gets none. By reading, an older backup
would bring it in the same way, and value.settles in answer.go has the same gap.

## The fix

A keeper's copy no longer counts once another depot has carried the edition further. A record of leaving that a peer sends also settles its writer's earlier changes. See [journal 401](../401-old-copies-stand-by.md).

## The test

`TestAKeepersOldCopyBringsNoDiscardedValueBack` in `e2e`.
`lab/bugs/testdata/discarded-value-comes-back-after-the-upgrade` stages it on real nodes.
