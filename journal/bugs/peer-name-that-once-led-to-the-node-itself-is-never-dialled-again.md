# A node stops dialling a --peer for good once that name has led back to the node itself

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. If a --peer name for several depots (round-robin DNS, a Kubernetes service) once leads to the node itself, it is never dialled again: a new depot stays joining, with no alarm, until it is restarted.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: "Any one that is running is enough to find the rest" (docs/cli.md, --peer); a depot "dials until it gets through" (docs/networks.md); D6.
A user gives every depot the same --peer, a name for all of them, as with round-robin DNS or a service in Kubernetes. At first it gives a new depot its own address, and three seconds later only those of the others.
Expected: the depot dials the name again, and joins.
Got: it stays joining, with no neighbour and no alarm, until it is restarted. So does a whole swarm, offline, that restarts on new addresses.

## The cause

internal/protocol/mesh/handshake.go, LinkUp, notes the first name that answers at a seed, and dial.go, countSeeds, holds a seed useless for ever if that is its own.
Shown in 4 of 4 runs. With --control the name at first has no address.

## The fix

As for [a hub that was replaced](depot-never-dials-the-hub-that-replaced-a-removed-one.md).

## The test

`TestANameThatLedToTheNodeItselfIsTriedAgainButSeldom`, in `internal/protocol/mesh`.
`lab/bugs/testdata/peer-name-that-once-led-to-the-node-itself-is-never-dialled-again` stages it on real nodes.
