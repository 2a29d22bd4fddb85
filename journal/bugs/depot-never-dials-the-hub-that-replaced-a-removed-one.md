# Depots behind NAT never again dial their --peer once the hub that had that address has been removed

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. If the only hub is removed (closed by the runbook, or stolen) and its successor starts at the same address, no depot behind NAT ever dials its --peer again, even after restarts: the whole swarm stays offline and no write leaves any depot.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D6 and the fifth promise (docs/promises.md); "Any one that is running is enough to find the rest" (docs/cli.md, --peer); a depot "dials until it gets through" (docs/networks.md).
A user runs the star of docs/networks.md, and replaces its hub. The old one is closed by docs/runbooks/new-depot.md, so its name cannot be used again. The new one starts at the same address.
Expected: the depots dial their --peer and refill the new hub, as they do if the old one was not removed.
Got: every depot stays offline, and the hub joining, for good. Restarts do not mend it, no write leaves any depot, and no alarm names the cause. It is the same after removing a stolen hub with --force.

## The cause

internal/protocol/mesh/dial.go, countSeeds, lets the directory entry at the address of a seed stand for the seed, and takeCensus skips that entry because it is removed.
directory.go, behind, ties the seed to that entry again after each restart, from the roster, with no dial.
Shown in 4 of 4 runs. With --control the old hub is not removed.

## The fix

A `--peer` is an address to keep trying. An entry of the roster stands for it only if that depot may be dialled. One that led to the node itself, or to a neighbour, is tried whenever the node lacks a majority, and one that led to a removed depot always.
Each answer that is of no use costs a handshake, so the address then rests for a quarter of the time that it has answered so, up to five minutes.

## The test

`TestASeedIsDialledWhoeverHadItsAddress`, in `internal/protocol/mesh`.
`lab/bugs/testdata/depot-never-dials-the-hub-that-replaced-a-removed-one` stages it on real nodes.
