# Two depots that restart on each other's addresses never dial each other, though --peer is right at both

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination. Two depots that restart on each other's addresses (containers, DHCP) stay offline for good, through restarts and with no alarm, though --peer is right at both.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D6, a node rejoins with no operator, "even from a new address" (docs/networks.md); "Any one that is running is enough to find the rest" (docs/cli.md, --peer).
A user runs two depots with the default --listen :PORT. After a restart they have swapped addresses, as containers and DHCP clients do. Each has the other's new address as its --peer.
Expected: they meet, and converge within 60 s.
Got: both stay offline with no alarm, and a restart does not mend it.

## The cause

internal/protocol/mesh/directory.go, behind, finds the address of the seed in the roster under the node's own name, and dial.go, countSeeds and takeCensus, then never dial it.
Shown in 4 of 4 runs. With --control both get addresses that neither had.

## The fix

As for [a hub that was replaced](depot-never-dials-the-hub-that-replaced-a-removed-one.md).

## The test

`TestASeedIsDialledWhoeverHadItsAddress`, in `internal/protocol/mesh`.
`lab/bugs/testdata/two-depots-that-swap-addresses-never-meet` stages it on real nodes.
