# Writes to a zone that come by way of another depot have no bound on their memory at the home, which passes 4 GiB

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. 100 batches of 480 kB sent at once to a zone by way of another depot bypass the home's budget and take it past 4 GiB within seconds (745 MiB if sent to it directly).

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z5, a burst only makes requests wait, and the node keeps within its memory (docs/formats/rules-api.md#overload and #limits).
  Z7, a depot needs 4 GiB (docs/operating.md#what-to-plan). D20, a node never crashes.
What a user does: 100 clients of one depot each send one batch to another depot's zone: 1,000 documents of 50 short fields, about 480 kB.
  Both nodes run with --memory 768MiB, the default for 4 GiB.
Expected: the home keeps near that, as it does if the same batches are sent to it directly (--control).
Got: it passes 4 GiB within seconds. The script then kills it, as such a machine would. The clients get 504 outcome_unknown.

## The cause

only the HTTP and Redis servers call budget.AwaitWrite, and Server.write (internal/server/httpapi/docs.go) gives that turn up before it forwards.
  At the home, Ask.serveWaiting (internal/protocol/ask/ask.go) runs up to maxServing requests at once, whatever their size, and each is parsed
  in Homes.Write (internal/replica/home/grant.go) and then waits in the store's queue. Requests that are slow are also sent again, and parsed again.
Shown in 2 runs of 2.

## The fix

A node serves about 1 MiB of other nodes' long requests at once, and as much again of short ones, which wait apart (`protocol/ask/serve.go`). One that has waited a minute is dropped.
This is a bound of its own, beside the clients' budget, since the protocols also run in the simulator. A burst beyond it waits, and gets 504 if that outlasts its `wait`.

## The test

`TestLongRequestsAreServedAFewAtATime` in `internal/protocol/ask`.
`lab/bugs/testdata/forwarded-writes-exhaust-a-homes-memory` stages it on real nodes.
