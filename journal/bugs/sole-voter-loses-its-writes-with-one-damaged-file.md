# A swarm's only voter compacts while its other depot is away. Damage to one file then destroys all that it wrote meanwhile

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one damaged file, while a --no-vote depot is away).
Promise: D7, "damage to one file costs no acknowledged write"; B1; D8, a loss is counted in `writes_lost`.
What a user does: runs one voter and a depot with --no-vote, as new-depot.md advises for one that is often away. While that is away the voter takes 500 writes,
  and makes an epoch by itself. One pack of that snapshot is damaged. The other depot returns.
Expected: the writes are read from a second copy, as at a depot that is the whole swarm.
Got: the voter answers 503 for them for good, the other depot can never fetch the epoch, and neither has `writes_lost`.

With --control the other depot stays in touch, and the file is mended from it.

## The cause

internal/replica/repair.go, tendMirrors, and epochs.go, adopt, keep a second copy only if Members.Alone. But a sole voter's epoch is on no other disk either
  (unshared.go, epochWasShared), and the swap drops both logs. Counting only members that belong, which mends last-depot-loses-its-documents..., does not mend this.

## The fix

A node keeps its snapshot twice whenever it is the epoch's only voter. That doubles the snapshot's room there, and costs other swarms nothing.

## The test

`TestASoleVoterMendsItsOwnSnapshot` in `internal/replica`.
`lab/bugs/testdata/sole-voter-loses-its-writes-with-one-damaged-file` stages it on real nodes.
