# A key of a zone that is held, counted in and released costs its home more each time

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. A zone key that is created, incremented and deleted costs its home more each round (40 ms by round 1,500, against 2 without the increment); the known issue of this sign takes claims.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H16 (docs/homes.md#speed): "At the home, a grant takes about as long as a plain write." D20.
It is akin to the known issue lost-claims-and-claimed-members-slow-a-document, but that takes claims, and a zone has none.

What a user does: at one node, with no fault: takes a crane with If-None-Match, counts a move in it with an increment, and releases it with If-Match. 1,500 times.
Expected: each round costs the same, as it does without the increment (the control, which stays at 2 ms).
Got: each round costs about 0.03 ms of processor time more than the one before: some 40 ms by round 1,500.

## The cause

not traced to the end. Every earlier life of the document that had a counter seems to stay in what a write must resolve
(internal/storage/store/abridged.go, stage.stored and readWhole; internal/crdt/cache_abridge.go).

Shown in 3 runs of 3.

`stage.stored` took every act of a script for a retry, which needs its document whole.

## The fix

A grant and an expiry now work on the cache's abridged form, as any client's write does (`store.Act.Consults`).

## The test

`TestABusyKeyCostsItsHomeNoMoreEachTime` in `lab/zonesim` counts the statements.
`lab/bugs/testdata/hold-with-a-counter-gets-slower-in-a-zone` stages it on real nodes.
