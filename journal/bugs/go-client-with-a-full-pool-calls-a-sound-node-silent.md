# A Go client whose connections are limited gives up on a sound node after 30 s, if all of them wait for answers

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: G7, "Copies gives no error when its wait runs out"; G5. client.NewTransport is "for a caller to adapt".

A program sets MaxConnsPerHost, and as many workers wait 35 s for a copy at a depot that is away. A long Compact or Digest would do too.
Expected, and so with f4a07a2b's client: a receipt for each after 35 s. Got: "no answer from the node: it fell silent".

With --control there is no limit. It needs the Go toolchain, and is run from the project's root.

## The cause

831e1fc6, Client.isSilent (client/link.go). The probe of /healthz queues for a connection behind the very requests that it is
about, and its time in that queue counts as the node's silence.

## The fix

A probe's wait for a connection does not count. If the transport limits its connections, probes have a pool of their own, so a paused node is still noticed in 30 s.
A probe also inherited the write's trace, and so was counted as a second sending of the write. It now has a context of its own.

## What it cost

Up to twice the caller's limit of connections, while requests are over ten seconds old. A limit inside a caller's own `RoundTripper` cannot be seen: while that pool is full, a paused node takes two minutes to be noticed.

## The test

`TestAFullPoolTellsAPausedNodeFromABusyOne`, `TestAProbesWaitForAConnectionIsNotSilence` and `TestAProbeIsNotTracedAsASendingOfTheWrite`, in `client`.
`lab/bugs/testdata/go-client-with-a-full-pool-calls-a-sound-node-silent` stages it on real nodes.
