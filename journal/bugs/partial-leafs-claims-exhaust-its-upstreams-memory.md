# A burst of conditional batches at one partial leaf takes its upstream past 4 GiB

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. 100 conditional batches of 470 kB at one partial leaf take its upstream past 4 GiB (745 MiB if sent to it directly), by the same unbudgeted path as forwarded zone writes.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z5, a burst only makes requests wait, and the node keeps within its memory (docs/formats/rules-api.md#overload).
  Z7, a depot needs 4 GiB (docs/operating.md#what-to-plan). D20, a node never crashes.
What a user does: 100 clients of a partial leaf each send one batch with a condition: 1,000 documents of 50 short fields, within its prefix.
  Every node runs with --memory 768MiB, the default for 4 GiB.
Expected: the upstream keeps near that, as it does if the same batches are sent to it directly (--control).
Got: it passes 4 GiB within seconds. The script then kills it, as such a machine would. The clients get 504 outcome_unknown.

## The cause

as for writes that are forwarded to a home. Ask.serveWaiting (internal/protocol/ask/ask.go) runs up to maxServing requests at once, whatever
  their size, and proxy.Answer (internal/replica/proxy) parses each without budget.AwaitWrite.
Shown in 2 runs of 2.

## The fix

It is that of [forwarded writes](forwarded-writes-exhaust-a-homes-memory.md).

## The test

`TestLongRequestsAreServedAFewAtATime` in `internal/protocol/ask`.
`lab/bugs/testdata/partial-leafs-claims-exhaust-its-upstreams-memory` stages it on real nodes.
