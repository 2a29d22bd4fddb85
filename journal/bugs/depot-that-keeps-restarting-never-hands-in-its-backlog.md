# A depot that is killed every few seconds while it fetches an epoch does not hand in its backlog

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes a returning depot on a thin link whose process never lasts 20 s. Its writes stay on its own disk until it has fetched the epoch.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

On 256 kbit/s, a backlog of 400 kB had not left after two minutes of restarts every 8 s. With no restarts it had.

## The cause

A backlog waits 20 s before it is handed in, and [that wait begins again at each start](../182-hand-ins-and-seats-on-real-nodes.md).
That is not all. The backlog is one parcel, which takes 10 s on that link, and a depot's taker drops a parcel whose link fails.

## What was tried

A patch notes on disk that a backlog was waiting, so that the next start does not wait again, and lets a depot's parcel resume as a leaf's does.
The backlog then leaves, but only after 21 starts, where the reproduction allows 15. Each start sends one window of 32 KiB, since the answers wait behind the fetch, and each neighbour keeps a start of its own.

A wider window would hold up the fetch of every depot that restarts once. Going back to the neighbour that has the most would about halve the time, and was not built.
The patch was not applied: it adds a file, and up to 64 MiB at a hub, and has not met the simulator's histories.

## The fix

It ended when [every transfer came to outlast a restart](../870-nothing-begins-again.md).

## The test

`TestADepotThatKeepsRestartingHandsInItsBacklog` in `internal/replica`.
