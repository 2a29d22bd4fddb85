# After a swarm has shrunk to one depot by the runbook, damage to one file destroys its documents for good

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one damaged file), after "From two depots to one" in docs/runbooks/new-depot.md. A refound with one survivor is the same by the code.
Promise: D17, "a depot that is the whole swarm keeps its snapshot twice, so damage to one copy loses no document"; D7, damage to one file costs no write.
What a user does: closes the second of two depots, and compacts. The status says `alone`. Then the snapshot's largest pack is damaged.
Expected: every document is read from the second copy, as at a depot that was always alone.
Got: there is no .twin file. The documents answer 503 for good, waiting "to be fetched from peers" that do not exist.

With --control the swarm never had a second depot.

## The cause

internal/replica/membership/roster.go, Members.Alone, counts members that have ever joined (HasJoined), removed ones too, and repair.go, tendMirrors,
  and epochs.go, adopt, go by it. The status goes by isOnlyDepot (Belongs).

## The fix

A node keeps its snapshot twice whenever it is the epoch's only voter. That doubles the snapshot's room there, and costs other swarms nothing.

## The test

`TestASoleVoterMendsItsOwnSnapshot` in `internal/replica`.
`lab/bugs/testdata/last-depot-loses-its-documents-with-one-damaged-file` stages it on real nodes.
