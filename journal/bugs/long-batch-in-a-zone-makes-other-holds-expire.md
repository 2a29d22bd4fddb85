# One long batch on one document of a zone holds up every write to that zone, so a hold that is renewed in time lapses

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z6, "a long batch holds up only writes to its own keys and other such batches" [docs/formats/rules-api.md#overload];
T2, a later ttl renews the deadline.

What a user does: renews a crane's hold (ttl 5 s) every second at its home. Another client sends a batch of 60 kB, with 1,000 patches
of one field each, to a yard plan of 10,000 fields in the same zone.

Expected: each renewal is granted at once, as it is outside a zone, where that batch takes a tenth of a second.
Got: a renewal waits until the batch is over, some 20 s, and then gets 412, since its hold has expired meanwhile.

With --control the yard plan is in no zone.

## The cause

internal/replica/home/grant.go. Every write to a zone begins with an act on the zone's record (Homes.holding), so to
store/aside.go they all share a key with the long batch. The batch is long since a zone's edits are never combined (store/wide.go),
and each puts the whole document again as its copy (edit.copy).

## The fix

A key that a slow write only looks at bars only the writes that change it. So other grants go on, and only a move waits. A slow grant is drafted again if one that overtook it waits for more than it does, which keeps the zone's order.

The batch itself stayed as slow at first. On a busy machine the reproduction took 58 s, and its client gives up at 60 s. Each of the 1,000 edits resolved the grant and the copy twice, rendered both, and parsed and put all 10,000 fields.
A zone now combines a run of plain patches of one key, as the store does for other keys. So this reproduction's batch is no longer slow. Edits with a `ttl` still are, and [another reproduction](long-batch-on-an-expiring-document-stops-a-homes-other-expiries.md) has writes overtake those.

## The test

`TestASlowScriptHoldsUpNoOtherThatOnlyLooksAtTheSameKey` in `internal/storage/store`.
`lab/bugs/testdata/long-batch-in-a-zone-makes-other-holds-expire` stages it on real nodes.
